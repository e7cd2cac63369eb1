# Hive on Tez

**Problem.** Tez uses MapReduce's ShuffleHandler and index format, but the agent matched none of its fetches to a file: its outputs have other names, and its requests a `dag`.
The hook needed no change. Figures are from [one rig](../experiments/tez/README.md) of three hosts, on 32 cores at loads of 50 to 220 unless they are called idle. [The manual](earlier-figures/0.3/hadoop.md#hive-on-tez) has the final race.

## What the source of 0.10.5 settled

- I expected requests for ranges of partitions. Only Tez's own handler gets those, and it was not tried.
- An output's name ends in a counter of its JVM, so it does not say which edge it is for. Outputs of one vertex are grouped by their number of partitions.
- A broadcast is an ordinary output of one partition. Dropping it once sent would make every container read it from the disk, so such outputs are not dropped. That was reasoned, not raced.

## Local reads

A task reads its own host's blocks from the files: a third of all bytes on three hosts, and a hundredth on a hundred. Its log names each block's output and size when it starts, but not the partition.

| How to learn the partition | Why not, or why |
|---|---|
| The task's number | Wrong under automatic parallelism, and for broadcasts |
| The URLs of its other fetches | They are logged only once answered, and not at all if every input is local. Not built |
| **The size, looked up in the index** | Chosen. The task's own number wins a tie, and other ties wait for the next output |

One run each, with 1.5 GB, disks three times as slow as a spindle's default, and 200 MB for each agent:

| | Seconds | Seeks | Wasted, MB |
|---|---|---|---|
| Direct, `read_ahead_kb` 4096, memory for every file | 55.3 | 1,683 | |
| Requests alone | 46.8 | 1,454 | 0 |
| **With tasks' logs** | 40.2 | 924 | 2 |
| Also with no limit on guessing, as for MapReduce | 45.7 | 1,069 | 7 |
| Also reading ahead while maps run, as for MapReduce | 54.4 | 1,613 | 96 |
| With Tez's local reads turned off | 50.1 | 770 | 1 |

The two losers are `Runs.guessBytes` returning its maximum, and `startsJvmForEachTask` in Tez's traits.

## Finding a fair race

| Rig | Foreflow, seconds | Direct | What was wrong with it |
|---|---|---|---|
| Default spindles, two tasks a host, memory for every file | 26.0 | 24.9 and 24.6, or 54.5 at the default `read_ahead_kb` | Hive's own computing set the pace |
| Three tasks a host, 2.4 GB, 420 MB of cache by `experiments/scans/lru.c` | 38.6 | 42.7, 34.1 and 43.3 at 1024, 2048 and 4096 | Times followed the machine's load |
| The same, with no local reads | 30.1 | 33.9 | |
| Disks three times as slow | 87.4, 76.5 | 74.3 | That program counts dirty pages and stops no writer, and it drops index files. I took that to be why Foreflow lost, but did not show it |
| The same, with no local reads | 64.0 | 77.1 | |

The next race limited only clean data pages. Foreflow took 82, 79 and 85 s against 128, 100 and 159, and with no local reads 86, 75 and 91 against 133, 70 and 89. Six runs before it were void, because its script had died on a spill that Tez renamed.
In it, agents at a `read_ahead_kb` of 128 took 75.7, 96.7 and 118.4 s, and direct at 4096 with no local reads took 142.4 and 119.2.

Under either limit, local reads cost Foreflow more seeks than fetches do: 2,400 to 3,400 against 1,600 to 2,000. Many are reads of under 200 kB, so tasks probably reach pages that have gone.
I blamed the imitations, which do not spare active pages. But a real kernel shows the same gap, and it is still open.

## Under a real kernel's pressure

The first race on an idle machine was a heavy loss. These are two turns with 4.5 GB.

| | Seconds | Read, GB | Once the rig was mended: seconds | Read, GB |
|---|---|---|---|---|
| Tuned Tez | 69, 66 | 6.4, 6.2 | 68, 60 | 5.4, 5.1 |
| Foreflow | 158, and stopped at the limit of 200 | 23.6, 28.1 | 53, 47 | 4.2, 4.6 |
| Foreflow, with no local reads | 113, 111 | 18.0, 18.6 | 46, 48 | 4.0, 4.4 |

The agents had loaded each byte once, so the rest was read again after the kernel had taken it. The rig had two faults. Its allowance of 2.1 GB included about 950 MB that Linux keeps free on so large a machine.
And each of three agents saw all of the spare memory as its own. The second race mends both, and has the change below, so it does not tell the three apart. One host with 1.5 GB and an imitated cache does:

| Cache, MB | `scheduler.memory` | Seconds | Read, GB |
|---|---|---|---|
| 2,000 | 400 | 32 | 1.1 |
| 140 | 100 | 39 | 1.2 |
| 140 | 400 | 61 | 3.3 |
| 140 | **400, less what was lately lost, down to half** | 62, 55 | 3.0, 2.5 |
| 140 | The same, down to an eighth | 50, 47 | 2.0, 2.0 |

So little memory costs little, and a wrong idea of it costs much. The agent was meant to hold less after a loss, but took the loss from what was spare before it applied the setting, and so changed nothing here.
Going down to an eighth was not kept. [A real kernel has taken pages however few were held](one-policy.md), and there it would only shorten the runs. It needs a race on the warehouse night first.
**An agent that is shown three times the memory that it can keep still slows a job.**

## Faults

Agents were paused or killed 23 times in one query, each time amid held requests. The answer was right, with no failed fetch and no lost task, in 51.7 s against 38.6.
