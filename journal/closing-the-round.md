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

## A second new night, against the same commits

After more changes had landed, we timed f919ef27 on another night that nothing was tuned to. Its blocks average from 310 kB to 20 MB,
and its bound is 29.85 s. A fix to the disk gate, f58d72b8, came later and is not in these figures.

    name: month-end
    seed: 4411
    scale: 64
    cluster: {racks: 4, hosts_per_rack: 4, disks_per_host: 2}
    jobs:
      - {name: ledger, maps: 240, reducers: 160, shuffle: 34GB, map_time: 1s, reduce_time: 1s, partition_skew: 0.35, map_skew: 0.2}
      - {name: fraud, maps: 130, reducers: 110, shuffle: 27GB, submit: 4s, map_time: 1s, reduce_time: 1s, partition_skew: 0.55}
      - {name: bills, maps: 280, reducers: 140, shuffle: 12GB, after: [fraud], map_time: 1s, reduce_time: 1s, partition_skew: 0.25, map_skew: 0.4}
      - {name: archive, maps: 40, reducers: 24, shuffle: 19GB, submit: 7s, map_time: 2s, reduce_time: 1s, partition_skew: 0.8, map_racks: [1, 2, 3]}
      - {name: adhoc, maps: 14, reducers: 9, shuffle: 400MB, submit: 2s, count: 4, every: 7s, map_time: 1s, reduce_time: 1s, partition_skew: 1.0}

Each commit was built with `./foreflow --version` and ran `./foreflow run night.yaml --policy foreflow --out DIR` three times, alternately with f919ef27
and with no warm-up. Each of the two comparisons had a fresh virtual machine of 32 vCPUs (AMD EPYC) that ran nothing else, though its host had other tenants.
The table has every run, in the order in which they ran. Its last column is how long the vCPUs waited for the host's processors, in all.

| Commit | Makespan, s | Times the bound | Mean job, s | Processor seconds of the whole lab | Wait for the host, s |
|---|---|---|---|---|---|
| 32c34be | 42.6 | 1.43 | 15.4 | 805 | 33 |
| f919ef27 | 42.9 | 1.44 | 15.7 | 844 | 37 |
| 32c34be | 42.9 | 1.44 | 15.7 | 759 | 25 |
| f919ef27 | 37.3 | 1.25 | 14.4 | 805 | 18 |
| 32c34be | 42.6 | 1.43 | 15.5 | 731 | 3 |
| f919ef27 | 38.5 | 1.29 | 15.0 | 822 | 7 |
| 763686c | 74.7 | 2.50 | 30.8 | 1,282 | 37 |
| f919ef27 | 37.7 | 1.26 | 14.8 | 799 | 2 |
| 763686c | 74.7 | 2.50 | 30.6 | 1,206 | 1 |
| f919ef27 | 39.0 | 1.31 | 15.6 | 782 | 1 |
| 763686c | 74.8 | 2.51 | 30.8 | 1,277 | 3 |
| f919ef27 | 39.8 | 1.33 | 16.1 | 816 | 1 |

All twelve runs verified all 93.6 GB, failed no job, reported no violation, and had `emulation_valid` true.

By the medians, f919ef27 is 1.11 times as fast as 32c34be (38.5 s against 42.6 s), and 1.92 times as fast as 763686c (39.0 s against 74.7 s).
Its median processor time is 8% above that of 32c34be, and 37% below that of 763686c.

**The gain on 32c34be is not steady.** The six runs of f919ef27 range from 37.3 to 42.9 s, while each old commit repeats within 0.3 s, and the worst of the six gains nothing.
That run also waited longest for the host, but 32c34be waited almost as long just before it and lost no time. We did not find the cause of the spread.

Here too the two sides' clients differ: the replay at f919ef27 shares connections among a host's tasks, and the old commits' replay does not.
So these ratios compare whole commits, lab included, and do not say how much is due to Foreflow itself.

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

[The times](earlier-figures/0.3/commands.md) showed one fault. With 5,000 jobs a night on a loaded machine, `foreflow night` said that no leader
answered. The leader works out two routines for that report, which takes about a second when it is idle, and every client gave up after 3 s.
A longer limit alone would have made each command wait that long for a paused follower, because replies were read in the order of the addresses. So 04a9b7c1 takes
replies as they come, and waits 30 s for them.

The worst gap that remains is `certs` for 10,000 hosts: 51 s, and up to 123 s beside other writers. We guessed that the launcher's limit to Java's first compiler
slowed the signing. It does not: side by side, the full compiler took 121 s and the first alone 123 s, of which only 51 to 69 s were processor time. Each of 20,000 files is flushed in turn.
Signing in parallel should help, but an interrupted run would then leave many keys without certificates, each of which stops the next run. A cluster runs this once, so we left it.
