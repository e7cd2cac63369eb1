# The proxy under faults

These 24 runs of commit b07fd215 test the [guarantees](../../docs/guarantees.md) under 1,143 faults, while jobs run. In none of them was a byte wrong, an acknowledged
transfer lost or an old leader obeyed. No job failed, and no finished map ran again. Two claims about time were missed on busy machines: placement took over
1 s to resume after 2 of 135 failovers, and [some clients waited over 2 s](proxy.md) for an agent.

Each row is one run, on a virtual machine with 8 AMD EPYC cores and 32 GB. Rows marked † shared a machine of 32 cores with other work, at load averages of up
to 110. The figures come from a [second checker](../../experiments/fault-audit/README.md), which shares no code with Foreflow. Each time is the worst of
its run, and a dash means that the run had no such case.

| Column | Meaning |
|---|---|
| Transfers owed | Acknowledged transfers that a new leader had to know, added up over the leaders |
| Blocks compared | Blocks whose length and checksum at the reducer were compared with what the map wrote |
| Fallback | From the start of a fault that removed the controller until the last time that an agent followed it |
| Guided again | From a leader's loss until every healthy agent had a new lease, when no other controller or relay was failing |

## In the lab

    ./foreflow run scenarios/NAME.yaml --policy foreflow --seed SEED --out out/NAME
    ./foreflow check out/NAME

[The lab](../../lab/harness/README.md#faults) describes the faults. Scenarios marked * are in [experiments/fault-audit/nights](../../experiments/fault-audit/nights).
Under `demo`, the lab itself checks the jobs' answers. `foreflow check` also judged every run but the last.

| Run | Seed | Faults | Leaders | Transfers owed | Blocks compared | Fallback, ms | Guided again, ms | Longest hold, s |
|---|---|---|---|---|---|---|---|---|
| `faults` | 9217 | 18 | 8 | 379 | 2,176 | 157 | 538 | 4.5 |
| `relay-faults` | 9219 | 7 | 2 | 63 | 2,880 | 41 | – | 1.9 |
| `soak`, with `--faults 220` | 9215 | 220 | 42 | 3,465 | 20,460 | 160 | – | 4.9 |
| `crossfire`*† | 9211 | 21 | 8 | 425 | 27,252 | 148 | 386 | 7.2 |
| `crossfire`*†, with `--fabric kernel` | 9218 | 21 | 8 | 1,308 | 27,252 | 131 | 518 | 9.0 |
| `churn`*†, with `--faults 120` | 9212 | 121 | 25 | 2,969 | 43,284 | 141 | – | 6.8 |
| `churn`*†, with `--faults 120 --fabric kernel` | 9216 | 121 | 15 | 1,187 | 43,176 | 148 | – | 11.9 |
| `leaderless`*† | 9213 | 5 | 2 | 524 | 12,744 | 129 | 365 | 32.6 |
| `severed`*† | 9214 | 2 | 1 | 0 | 1,584 | – | – | 33.6 |
| `spark-faults`, under `demo` | Its own | 4 | 2 | 145 | – | 35 | – | 7.3 |
| `hadoop-faults`, under `demo --framework hadoop` | Its own | 7 | 3 | 278 | – | 154 | – | 47.2 |
| Nine MapReduce jobs, under the second checker's `mapreduce.py` | 9221 | 59 | 25 | 870 | 600 | 149 | 3,370 | 18.9 |

In the last run Hadoop had its default retries, and no reducer saw a failed fetch through 35 kills and hangs of agents. Its tasks kept every core busy, so an agent took 1.6 to 14 s to come back. The 3,370 ms are those of an agent that was still restarting. One other
failover there took 1,320 ms.

### The soak on the hook

The runs above had a proxy for an agent. These two, of 0.3.0, have the hook and the feed. Their figures are those of `foreflow check`, which found no broken promise.
They shared 32 cores with other work, at load averages of 20 to 75 as they began and ended.

| Seed | Faults | Leaders | Transfers owed | Blocks compared | Fallback, ms | Longest gap in placement, ms |
|---|---|---|---|---|---|---|
| 1 | 220 | 50 | 5,428 | 20,460 | 154 | 2,820 |
| 7 | 220 | 45 | 6,381 | 20,480 | 160 | 732 |

For most of the 2,820 ms there was no quorum: the leader was cut off while another replica was still restarting.

## In front of real Spark

    sudo experiments/fault-audit/rig.py out/spark STORY SEED dist/target/foreflow-*.tar.gz

These runs are of release 0.2.0, whose agent was a proxy under a supervisor. The rig installs its archive from its example files, with TLS, on four hosts and three controllers that share one machine. Spark keeps its
default retries and timeouts, and needs no setting but the port. Its jobs have
blocks of 30 kB to 8 MB on average, a skewed SQL join, and fetches to disk. Agents, supervisors and leaders are killed and paused,
agents are drained, and leaders are cut off.

| Story | Seed | Faults | Leaders | Transfers owed | Blocks compared | Fallback, ms | Guided again, ms | A task's longest wait for blocks, s |
|---|---|---|---|---|---|---|---|---|
| `faults` | 9207 | 67 | 31 | 286 | 88,573 | – | 584 | 7.5 |
| `faults`, with Spark's network encryption | 9210 | 58 | 26 | 368 | 49,727 | – | 678 | 7.1 |
| `marks`, which adds relays and DSCP marks | 9205 | 64 | 29 | 455 | 66,304 | 138 | 614 | 6.3 |
| `cached`, in which most shuffles stay in the page cache | 9201 | 64 | 31 | 317 | 71,997 | – | 555 | 6.6 |
| `bounded`, with 24 MB for each agent's reading ahead | 9202 | 62 | 29 | 257 | 71,998 | 0 | 597 | 7.8 |
| `scarce`, mostly with 900 MB of memory available for all four hosts | 9206 | 67 | 32 | 574 | 72,000 | 12 | 544 | 7.6 |
| `spills`, in which maps read their spills back from the disk | 9209 | 64 | 29 | 236 | 64,512 | 281, see below | 585 | 6.1 |
| `restarts`, in which only agents and supervisors end | 9204 | 53 | 1 | 0 | 41,535 | – | – | 2.3 |
| `nights`, in which only controllers fail | 9208 | 11 | 12 | 0 | 54,079 | – | 568 | 1.5 |
| `upgrade`, from 32c34be | 9203 | 9 | 3 | 5 | 66,304 | – | – | 5.1 |
| `upgrade-short`†, the same under short applications | 9222 | 9 | 4 | 0 | 67,392 | – | – | 5.4 |
| The same† | 9223 | 9 | 4 | 34 | 67,388 | – | – | 2.8 |

All 457 jobs ended with no failed task, and all 100 SQL answers were right. No packet bore a mark more than 167 ms after its agent's last
renewed request for a lease. For `scarce` and `spills`, the disk was limited to 1,500 operations and 200 MiB a second.

The 281 ms count from the start of a command that took 415 ms to cut the leader off. Agents still heard that leader for the first 199 ms of it.

In `nights`, the leaders' record of which jobs had run, and when, was exact through every failover. [Its forecasts](../../docs/performance/foresight.md#with-real-spark) are
measured separately.
