# Closing the round

Many changes landed side by side, so a later one could have undone an earlier cure. Last of all we timed the main job against the two
fixed commits, ran the known failing inputs again, and timed every command.

## The main job, against earlier commits

The night was written for this comparison, and nothing was tuned to it. Its blocks average from 230 kB to 30 MB. Its sizes were scaled once,
in the simulator, to last about 40 s.

    name: late-night
    seed: 907
    scale: 64
    cluster: {racks: 3, hosts_per_rack: 5, disks_per_host: 3}
    jobs:
      - {name: clicks, maps: 56, reducers: 36, shuffle: 60GB, map_time: 2s, reduce_time: 1s, partition_skew: 0.6, map_skew: 0.3}
      - {name: users, maps: 330, reducers: 170, shuffle: 13GB, submit: 1s, map_time: 1s, reduce_time: 1s, partition_skew: 0.45, map_skew: 0.15}
      - {name: rollup, maps: 36, reducers: 22, shuffle: 21GB, after: [users], map_time: 1s, reduce_time: 1s, partition_skew: 0.9}
      - {name: ads, maps: 190, reducers: 90, shuffle: 10GB, submit: 9s, map_time: 1s, reduce_time: 1s, partition_skew: 0.7, map_racks: [0, 2]}
      - {name: probe, maps: 11, reducers: 7, shuffle: 600MB, submit: 3s, count: 5, every: 5s, map_time: 1s, reduce_time: 1s, partition_skew: 1.1}

Each commit ran `./foreflow run night.yaml --policy foreflow` three times, alternately with the new build, on an otherwise idle machine of 32 vCPUs.
Every run verified all 107 GB.

| Commit | Makespan, s | Times the bound | Mean job, s | Processor seconds of the whole lab |
|---|---|---|---|---|
| 32c34be | 38.5, 38.5, 38.5 | 1.13 | 10.4-10.8 | 579-672 |
| 709e8d60, beside it | 38.6, 38.6, 38.6 | 1.14 | 10.7-11.1 | 625-680 |
| 763686c | 51.1, 51.0, 51.0 | 1.50 | 23.4-23.7 | 965-1,006 |
| 5dd93a23, beside it | 38.7, 38.6, 38.5 | 1.14 | 10.8-11.0 | 630-660 |

The new build is 1.32 times as fast as 763686c, and its mean job is 2.2 times as fast. **It gains nothing on 32c34be here**, and is 0.1 s behind it.
That commit was already within 13% of the bound, so this night leaves little to win. It is also a first night on emulated disks, which uses neither
learnt jobs nor the kernel's page cache.

The two sides do not replay quite the same client. The lab's replay now shares one connection among a host's tasks, as Spark's executors do, and the
old commits' replay does not. We did not measure what that difference costs by itself.

The lab needs its cores. With a load average near 100 on the same kind of machine, the new build took 66.7 s for this night.

## The inputs on which 32c34be failed

We ran them on dd908664, and some on 5d12975c, apart from those of `import` and four that call classes which no longer exist. None gave a wrong answer or left a job
blocked. These needed a second look:

| Input | What happened | What it was |
|---|---|---|
| A hung disk | `doctor` had not ended after 15 s | A load average near 200. It passed twice afterwards |
| Wide indexes after a restart | A fetch took 5.6 s, where 5 s is the limit for finding files | The same load. Later it took 1.1 s |
| A drain between the map and reduce stages | The job never began its second stage | The job waited for the agent's port to refuse a connection, and the supervisor now keeps it open. Made to wait for the agent's exit instead, it reran no map |
| S3A with `-Dhttp.proxyHost` | Status 305 | Only the client knew the stand-in store's name. Once the supervisor knew it too, the write succeeded. It also does with today's `-DproxyHost` |
| Skewed small blocks, eight seeds | All end, in 50.5 to 58.5 s | We expected 45 to 50 s, from the old simulator, which shared no connections. We did not confirm that this is the cause |
| Real Spark on gentle disks | 56.6 s, against 54.2 s for `stock` and 53.8 s for `local` | That loss of 5%, where we allow 3%, came at a load average near 90. Near 20, it was 51.9 s against 55.2 s and 52.8 s. Each figure is the slower of two rounds. At 32c34be the loss was about 20% |

## The commands

[The times](../docs/performance/commands.md) showed one fault. With 5,000 jobs a night on a loaded machine, `foreflow night` said that no leader
answered. The leader works out two routines for that report, which takes about a second when it is idle, and every client gave up after 3 s.
A longer limit alone would have made each command wait that long for a paused follower, because replies were read in the order of the addresses. So 04a9b7c1 takes
replies as they come, and waits 30 s for them.

The worst gap that remains is `certs` for 10,000 hosts: 51 s, and up to 123 s beside other writers. We guessed that the launcher's limit to Java's first compiler
slowed the signing. It does not: side by side, the full compiler took 121 s and the first alone 123 s, of which only 51 to 69 s were processor time. Each of 20,000 files is flushed in turn.
Signing in parallel should help, but an interrupted run would then leave many keys without certificates, each of which stops the next run. A cluster runs this once, so we left it.
