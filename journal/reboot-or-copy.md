# Telling a reboot from a copy

**Problem.** A process joins with a host's key, another boot id and another address, while the last one has live transfers and no session. If the last is only cut off, admitting this one cancels acknowledged transfers.
If it is dead, refusing this one leaves a sound host without a lease. Only the rows in bold were built. The others were reasoned.

| Option | Verdict |
|---|---|
| Wait 120 s always | [It kept rebooted hosts out](bugs/rebooted-host-taken-for-clone.md) |
| Each process leaves its id on the disk for the next | An image of a running host has that too |
| `/etc/machine-id`, or the firmware's UUID | Careless images copy the first, and only root can read the second |
| Take a closed connection for an ended process | Live agents and relays close connections too |
| **An ending agent says so, and the leader logs it** | Exact, but needs a clean end and a leader |
| **The MAC address of the holder's card** | A crash keeps it, and two machines on one network cannot share it. Only one card counts, since a bridge's address may be in the image |

Both still wait until the holder has been away for 5 s, so a copy that is already asking does not win the race after a failover or a quick restart.
That was too short for a copy that [had run beside the holder](bugs/clone-ousts-restarting-original.md), which now waits 120 s.

A crash after which address and card are both new looks exactly like a copy beside an original that is cut off. It waits for its lease, but the roster takes its address within seconds, so `mode` and `status` reach it.
