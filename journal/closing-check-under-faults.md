# The closing check under faults

A model that wrote none of Foreflow listed what the brief and the manual promise. It recorded what MapReduce, Spark and HDFS clients sent and got back under faults with steering on, and ran each plan as a **twin** with no Foreflow.
The first pass was at 0e028c79, and the second at d772cccc, after the round's last fixes.

**In 18 nights with Foreflow no job failed, every answer was right, and every acknowledged byte was read back.** One limit was missed, once, in a replay: waiting fetches kept a lost leader's order for over 218 ms.
The machine had 32 cores and a load of about 130 to 370, so the times show no gain or loss.

## The nights

[The rig](../experiments/fault-nights/README.md) has six workers of three spindles in three racks, two NameNodes, a JournalNode, YARN and three controllers. Two MapReduce clients and a Spark application sort 180 MB again and again.
Three HDFS clients write, sync, append and read, and one file in five is erasure-coded. One asks for the order of replicas every 20 ms. Its own host's disks are slow, so it sees when steering ends.
Timeouts are short on both sides, such as 20 s for an HDFS read and 60 s for Spark's network.

| Plan | Faults, in 100 to 135 s | Jobs that ended, and failed: d772cccc | Twin | Longest hold, s |
|---|---|---|---|---|
| `agents` | All disks at a tenth of their speed or less. 17 kills and pauses of the agent that holds most, or of all. The last three found none up | 3, 0 | 3, 0 | 15.6 |
| `controllers` | The leader, and then all, killed, paused and cut off. The active NameNode's agent paused and killed | 9, 0 | 6, 0 | 6.5 |
| `namenodes` | A failover from a killed NameNode and one from a paused one. Both killed, and both their agents | 7, 0 | 6, 0 | 6.4 |
| `hosts` | One crashes for 20 s, one freezes for 12, and one is cut off for 15. The leader is struck twice | 5, 0 | 5, 0 | 0.4 |
| `disks` | Four nearly full, one hung for 35 s with its agent killed, one dead, and three stalls | 7, 0 | 6, **1** | 7.3 |
| `hang` | Disks hung for 125 and 70 s | 6, 0 | 3, 0 | 100.0 |
| `outputs` | Under the newest map outputs, two disks hang for about 2 minutes and two die | 3, 0 | 3, 0 | 100.0 |

All but `agents` and `outputs` also have four slow disks. The twins ran once, during the first pass. The one job that failed was Spark's, after fetches had failed in four attempts of a stage.
Tasks fall differently in each run, so that does not show that Foreflow would have saved it. The first pass had these seven nights and four more. A further one was cut short by a bug in the rig, with no failed call.

## The promises

Counts are of d772cccc. The verdicts at 0e028c79 were the same, except where a row says otherwise.

| Promise | How it was checked | Verdict |
|---|---|---|
| Every answer is right, and no job fails where its twin ends | Each output's order, count and checksum, against lines made without Hadoop | Held: 25 MapReduce jobs and 15 of Spark |
| No acknowledged write is lost | Each file, byte for byte, during the faults and after them | Held: 454 files of 4.9 GB, 194 appends and 2,377 reads. No call failed |
| No fault of an agent or a controller fails a fetch | Tasks' logs in `agents`, `controllers` and `namenodes` | Held: none failed or was retried. Six strikes came while 4 to 24 requests were held |
| No block has worse racks | The NameNode's log of each choice, and `fsck` | Held: each replicated block was given three hosts in two racks or more, and each coded one five in three. On both sides a few files were closed with fewer replicas reported, which HDFS made good |
| No replica leaves a list | The table's blocks, in 38,192 replies | Held: each had three. Which three was not compared |
| Nothing is steered to a host that has been silent for 6.5 s | The last reply that moved a crashed, frozen or cut-off host to the front | Held: 5.5 to 6.1 s, and up to 6.35 in the first pass |
| The NameNode's steering ends within 200 ms of the loss of its agent or the controller | The last steered reply, as the client saw it, from just after the signal | Held: at most 139 ms, in 11 faults |
| An agent's advice ends within 200 ms | The last lease in each advice file | Held: at most 178 ms. That tasks and DataNodes obey it was not timed |
| Placement resumes within 1 s of a leader's loss | When half of the agents were guided again | Held: 0.31 to 0.44 s. After all three controllers were killed for 3 s, it took 15 s in all, and 8 to 14 in the first pass |
| No hold outlasts the last limit, nor a minute at a disk that works | The agents' own metric, every 2 s | Held: 100.0 s in the two nights with long hangs, and at most 15.6 s elsewhere |
| No file is left behind | YARN's `appcache`, up to 20 s after the last job | Held: empty in every night |
| Steering fills no disk | Each disk's free space, every second | Held: the fullest kept 12% free, and the twin's 1% |
| Slow, hung and dead disks are named in about 10 s, and cleared as soon | The agents' status, in `disks` and `hang` | Named after 9 to 18 s, and cleared 6 to 22 s after recovering. The first pass had 28. A disk that hung for 13 s was named slow |
| A stored OpenLineage event survives failovers | `/api/dag` at the end, against each answer of 200 | Held: all 2,032 |
| A priority survives failovers | Each second, what priority would put another job first | Held in every answer |
| An acknowledged transfer is durable, a deposed leader installs nothing, and a moved flow changes no byte | `foreflow check` of `peak.yaml`, at 0e028c79 and with d772cccc's product code | Held: 2,872 and 2,783 transfers crossed a failover |
| Default routing within 200 ms | The same | Held for paths: 125 and 182 ms. **Missed once for the order at a disk**, in the second |

## What it found

1. **A lapsed plan's order can outlast 200 ms.** The second replay waited for a core 72% of the time. An agent's lease ended 190 ms after its last answered message, and 28 and 39 ms later fetches still had the leader's ranks.
   They are ranked again in the scheduler's next turn, which that loop seems not to have reached. Nothing was lost. It is open, in `LapsedOrderTest`, and the replay was not repeated.
2. **A read can be steered to a disk that has just hung.** One came a second after the hang, and waited out two timeouts, 42 s, though its own host had a slow replica. The longest read in `hang` took 42 and 40 s, and 20 in the twin. The manual now says so.
3. **The NameNode's steering takes 1.4 to 2.3 s to resume after a leader's loss**, though agents are guided again in 0.4.
4. **An agent that is killed while a disk hangs stays away until that disk returns**, 20 s later in both passes. That was known.
5. **Spark retried 4 fetches in `hang` and 2 in `outputs`,** when connections to a hung disk's host had been quiet for 60 s. The twins retried 0 and 16, and one had such timeouts too. No task was lost with Foreflow.
6. **The replays had gaps in placement of 3 and 15 s.** Their leaders are struck every 5 or 6 s. In the second, two killed controllers were starting again on crowded cores, and the third could not lead alone.

## Not checked

- Network marks on real routers, weak uplinks, rule tables and storms. These nights have one switch.
- When a held request leaves after its agent's death, and the 4 s limit on holding a table's read.
- Automatic failover by ZooKeeper, observers, Routers, the balancer, decommissioning, Kerberos, and any Hadoop but 3.5.0.
- Tez, standalone Spark, Kubernetes, `observe` mode and upgrades. [The last check](faults-under-steering.md) had standalone Spark.
- A loss of power. A crashed host kept its page cache, and a dead disk failed only reads.
