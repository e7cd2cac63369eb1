# Faults under steering

Steering, the one reader and a lighter leader all came after 0.3.1. A model that wrote none of them listed the promises, ran real Spark and HDFS under faults beside a twin with no Foreflow, and judged the records.

**Every answer was right, no job failed, and all advice ended within 181 ms.** The rule on free space had two faults, which are mended but for a herd just before a limit. An agent cannot be restarted while a disk hangs.
The machine was too crowded for the times to show a gain or a loss.

## The promises

| Promise | What was recorded | Result |
|---|---|---|
| Every answer is right, and no job fails that otherwise ends | Each job's checksum, against Spark in one process | Held: 30 of 30 in every night |
| Every file lies where Spark looks for it | Each output's directory, against its name's hash | Held |
| No file is left behind | Spark's directories, 12 s after the drivers were killed | Held: all were empty, but for a crashed host's, which had 43 files against the twin's 63 |
| No block has worse racks | `fsck` of all that the night wrote | Held: each block was in both racks. With two replicas on four hosts that is a weak check |
| Advice ends within 200 ms | The last lease in each advice file, after each signal | Held: at most 181 ms after an agent, and 156 ms after the controller or the NameNode's agent. That a hook obeys it was not timed here |
| Holds end within 200 ms | `PromptnessIT`, on cores of its own | Held, with a mock agent. The nights do not time it |
| No fault of an agent fails a fetch | The nights, and `HookFaultsIT`'s 200 faults with a service and 200 without | Held. Apart from the crash, only tasks that were being killed, or whose job had ended, lost fetches. The twins' did too |
| The slowest fetch is no worse | Each fetch, in its reducer | Not always: see the table |
| Steering fills no disk | Each disk's free space, twice a second | No disk filled, but see 1 and 2 |
| A slow disk is named within 15 s, and used again within a minute | The agent's status, and each new file's disk | Slow disks were named after 5 to 19 s, four times over 15. Hung ones took 10 to 13 s. All were cleared 4 to 20 s after recovering. See 5 |
| Brief stalls raise no alarm | Six stalls of 2 to 4 s | Held |
| 0.3.1's hook, agents and stored state work with the new release | An upgrade in the middle of a night | Held. The controller went on from its log, and one agent stayed old |
| The controllers' four promises | `foreflow check` | Held in four runs |

## The nights

[The rig](../experiments/fault-nights/README.md) has four hosts of three spindles in two racks, one controller, and scale 0.5. It shared 12 to 20 cores with other work, on a machine of 32.
Each figure is of one run, with Foreflow's first and the twin's second. A twin meets the same faults of disks, executors and hosts.

| Faults | Commit | First to run | Load | Makespan, s | Slowest 1% of fetches from, s | Slowest, s | Failed tasks |
|---|---|---|---|---|---|---|---|
| `kills`: two slow disks, 16 kills and pauses of agents, 4 of the controller and the NameNode's agent, 3 killed executors, and the hook's jar deleted or replaced by 0.3.1's | 4d9cfaad* | Foreflow | 79, 61 | 61, 56 | 8.3, 7.6 | 12.4, 15.6 | 3, 2 |
| | 0e669565 | Foreflow | 172, 104 | 66, 52 | 3.4, 7.6 | 6.4, 11.1 | 9, 2 |
| | d20377ae | Twin | 74, 42 | 55, 55 | 2.3, 7.3 | 3.7, 13.6 | 6, 2 |
| `disks`: one slow for 26 s, one stalled for 13 s, and three brief stalls | 4d9cfaad* | Foreflow | 75, 56 | 62, 53 | 7.0, 10.1 | 13.1, 12.8 | 0, 0 |
| | 0e669565 | Foreflow | 150, 180 | 61, 52 | 4.2, 6.0 | 10.9, 11.8 | 0, 0 |
| `hang`: one stalled for 40 s, its agent killed, and all of another host's disks slow | ef0dafea | Twin | 64, 71 | 72, 62 | 38.6, 19.1 | 40.2, 37.5 | 0, 0 |
| | ada384e7 | Foreflow | 59, 47 | 65, 65 | 34.1, 31.6 | 35.9, 37.4 | 0, 0 |
| `full`: five disks with 18 to 33% free, beside two slow ones | 4d9cfaad* | Foreflow | 71, 57 | **109, 69** | 26.1, 7.2 | **37.1, 12.4** | 0, 0 |
| | ef0dafea | Twin | 72, 63 | 52, 61 | 2.7, 7.4 | 3.7, 9.8 | 0, 8 |
| `crash`: a host is silent for 15 s, and the controller is paused | 0e669565 | Foreflow | 86, 83 | 78, 75 | 1.3, 2.8 | 1.9, 6.4 | 18, 19 |
| `upgrade`: from 0.3.1, with a slow disk and a killed executor | f3a12ef0 | Foreflow | 73, 64 | 62, 49 | 5.8, 4.2 | 6.3, 5.2 | 3, 3 |
| | a5adc4d3 | Twin | 65, 89 | 54, 39 | 3.3, 4.4 | 5.6, 8.9 | 3, 1 |

\* The rig then dropped every page twice a second, even those that an agent had just read, so Foreflow's disks read nearly three times what was needed. Later it dropped each file's pages only when they were new.

In `kills`, the tasks that failed at the last two commits had been running in the killed executors. In the last `full`, the twin filled a disk. Foreflow's fullest had 4% free, where the twin's fullest on that host had 6%.

Foreflow's night was the longer in most pairs. It mostly ran first and under more load, though not in the last `upgrade`, and the cores were nearly full, where [it is known to lose](../docs/known-issues.md#work-that-is-limited-by-its-cores). These runs cannot tell those causes apart.

## The controllers

These replays had three controllers, four cores of their own, and a load of 35 to 70 on the rest. No promise was broken, and every block was right.

| Scenario | Commit | Faults | Makespan, s: Foreflow, stock | Transfers that crossed a failover | Default routing within, ms | Longest gap in placement, ms |
|---|---|---|---|---|---|---|
| `faults` | 4d9cfaad | 18 | 71, 153 | 439 | 134 | 402 |
| `relay-faults` | 4d9cfaad | 7 | 45, 83 | 29 | 114 | 351 |
| `peak`: the leader killed and paused at a backlog | f3a12ef0 | 9 | 46, 75 | 4,098 | 125 | 734 |
| The same, with another seed | dcd742d6 | 9 | 37, 74 | 2,896 | 135 | 259 |

## What it found

1. **The rule on free space made a herd.** A disk with under 15% free gave all its files to roomier ones. In the first `full`, 54 of the 62 outputs that one host began after 10 s went to its slow disk. Among eleven disks of 8 TB with 14% free, a new twelfth got every file.
   Since 99822e06 a disk gives its files up only within 50 GB of a limit. There the herd remains, and [the rule has since been replaced](disk-shares.md#free-space).
2. **That change lets steering fill the fullest disk.** One that is past YARN's limit now counts as a refuge. With 200 GB free, it got half of the files, beside ten with 830 GB and one that was half empty. `FullHostTest` shows this and 1. It is mended: a disk with no room takes only the files of disks that have less free.
3. **An agent that dies while a disk hangs stays away until the disk returns.** The direct reads of its probe cannot be interrupted, so the process is never reaped, and the rig's loop could not start another. Both times it was killed at 26 s,
   the disk returned at 52 s, and the agent at 54 or 55 s. The first guess was that a new agent waits for the disk as it starts, but one started in a second beside a hung disk. systemd was not tried. It is open, and `HungProbeTest` shows it.
   Probing from a child process was weighed and not built: a thread that looks a file up on that disk can wait in the kernel in the same way. The shipped unit has a short `TimeoutStopSec` for this.
4. **A restarted agent calls a slow disk sound,** mostly for 5 to 12 s, and once for 21 s. A disk now has no verdict until its probes or its work show one, and the alert lasts a minute longer.
5. **HDFS's own exclusion of slow disks undoes recovery.** With `dfs.datanode.max.slowdisks.to.exclude=1`, a disk got no block in the 40 s after it had recovered, in the twin too. With 0 it got blocks within 10 s. The manual now says to leave it at 0.
6. `status` blamed a leader of 0.3.1 for a table that was merely on its way. That is mended.

## Not tried

The nights had no YARN, no NameNode failover, no replicated controllers, no `observe` mode, and only Java 17. The upgrade swapped a link and restarted processes, and did not run `install`.
