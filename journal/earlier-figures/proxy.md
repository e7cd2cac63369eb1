# The proxy of release 0.2.0

The runs that the second section names are in [the fault runs](proxy-faults.md#in-front-of-real-spark).

## Crowds

    ./mvnw verify -Dgroups=long -Dexcluded=none -Dit.test=CrowdIT -Dtest=none -Dsurefire.failIfNoSpecifiedTests=false

The agent has its shipped JVM options. These are single runs on a busy machine.

| | `active` | `observe` | `pass-through` |
|---|---|---|---|
| 2,000 readers each take 2 MB at 0.8 MB/s | 9 s, 473 MB resident | 9 s, 419 MB | 8 s, 148 MB |
| Another application's fetch beside 2,000 frozen readers | 18 ms, 108 MB | 17 ms, 158 MB | 8 ms, 144 MB |

## Restarting an agent

These figures are from the first eight runs of that table. A new client came to each host ten times a second. None of 85,254 was refused, and 13
were reset by a restart. The table gives a client's longest wait for an answer from one restart until the next, with the number of restarts in brackets.
Spark's load was three to four busy threads for each core. In `scarce`, the supervisors mostly had too little memory for a standby.

| Event | Idle machine, s | Under Spark's load, s | In `scarce`, s |
|---|---|---|---|
| The agent is killed | 0.3 to 0.4 (6) | 0.3 to 4.2 (53) | 0.3 to 3.9 (11) |
| The agent hangs | 1.3 to 1.5 (6) | 1.2 to 4.3 (28) | 1.4 to 2.5 (5) |
| The agent is drained or upgraded | 0.5 to 0.7 (6) | 0.5 to 2.7 (55) | 0.6 to 0.9 (6) |
| The supervisor is killed or stopped, and started again | Up to 0.7 (6) | 0.6 to 2.3 (56) | 0.6 to 1.4 (5) |

Under load, 12 of the 192 waits were over 2 s. Nine of those were in the encrypted run, in which Spark's own service took up to 4.1 s to answer a
client that went around the agent. The other three were under 2.5 s. In `scarce`, 6 of 27 were over 2 s. A fetch that a restart cut is asked for again
after Spark's usual 5 s.

A supervisor of 32c34be holds no ports. In the three upgrades, each host therefore refused clients for 0.9 to 1.8 s while its first agent of
this version started, and answered again after 2.1 to 4.3 s.

Without a standby, a dead or hung agent's successor has to load first. This command times
that on one host with TLS and no Spark, here twice on eight cores:

    sudo experiments/agent-restarts/gaps.py dist/target/foreflow-*.tar.gz 2 BUSY_LOOPS --no-standby

| Event, with no standby | Idle machine, s | Beside 16 busy loops, s |
|---|---|---|
| The agent is killed | 1.7 to 1.9 | 4.9 to 5.1 |
| The agent hangs | 2.3 | 4.6 to 5.2 |
| The agent is drained | 0.5 | 0.9 to 1.0 |

## A job whose data is all cached

The agent has nothing to gain here, and takes processor time from the job. These are the `cached` and `short-queries` works of
[the real-kernel benchmark](../../lab/real-kernel/README.md), on six workers of 4 cores whose disks were not capped. Both sides have `spark.locality.wait=0`,
so that no slot idles. Each agent was freshly started. Times are medians and ranges in seconds, of runs in turn.

| | Runs of each | Direct | Foreflow | Slower by | An agent's processor time |
|---|---|---|---|---|---|
| A shuffle of 9.6 GB in 100 kB blocks | 8 | 13.1 (12.3 to 15.9) | 14.3 (13.8 to 14.7) | 9% | 3.5, or 7% of its worker's |
| A session of 25 short queries | 4 | 32.9 (30.2 to 36.1) | 34.4 (32.7 to 35.9) | 5% | 5.7, or 8% |

A worker read under 1 MB from its disk, with or without Foreflow. In `pass-through` an agent still used 2.5 s for the shuffle.
