# Restoring the promises of fallback

Each of these had been weakened, or had a known exception.

| Promise or check | Outcome |
|---|---|
| The lab allowed marks 1 s unless a fault was under way (36d31f48) | Restored: 200 ms at all times. [The kernel ends marks](expiring-marks.md), and the lab's forwarder does likewise |
| Packets were exempt from the check of epochs (36d31f48) | Restored |
| A paused server's marks were excused | Restored. Its test was [replaced by a stricter one](bugs/killed-server-keeps-marks.md) |
| A planner counted as slow only one interval later (7281ef55) | [Restored](bugs/long-round-keeps-leases.md) |
| `emulation_valid` no longer noticed a starved server | [Restored](bugs/starved-server-passes-as-valid.md), by another measure |
| A monotonic clock must keep counting during a pause | Open. See below |

## A clock that stops

A hypervisor can suspend a machine and resume it with all its clocks where they were. To an agent, that run is the same as one with no suspension until a message comes.
So any rule that lets it steer between two messages also lets it steer for a deposed leader. Its lease ends at the successor's first message, or after 160 ms of its own clock.

These were thought through, and not built.

| Way | Why not |
|---|---|
| Watch the wall clock or `CLOCK_BOOTTIME` too | That helps only where the guest knows of the suspension as it wakes |
| A shorter lease | It narrows the gap, and never closes it |
| Ask the leader before each use | The machine can stop between the answer and the packet |
| Switches check a packet's epoch | A DSCP has no room for one |

`ReceiverTest.aReceiverWhoseClockStoodStillFollowsNoDeposedLeader` is expected to fail. The harm is a poor path for that long.
