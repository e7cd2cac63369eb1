# What faults cost at a night's peak

The audits show that faults cost no answer and no job. They ran small jobs on a shared machine, so they say little about time. With the proxy, a host's fault took the slowest 1% of fetches from about 0.1 s to 4 to 6 s.
Nobody had measured the hook's cost on a night that loads its disks, or set it beside plain Spark under the same fault.

## The questions for separate machines

On one machine, six workers share a kernel and a page cache. A worker that is lost there leaves its executors' memory and its part of the cache to the others, and the agents' view of memory is a file that the benchmark writes.
So only separate machines can answer these:

1. **When a host is lost at the peak, does Foreflow's night end later than plain Spark's under the same loss, and are its slowest fetches slower?**
2. **With every agent and controller dead, at the peak or from the start, is the night longer than plain Spark's?**
3. **Is the time that the agents reckon to have saved near the difference between `observe` and `active`,** on disks that are capped in operations and on hosts with their own caches?

The smallest rig that answers them is the night's own: a master and six workers of 4 cores.

The same rig is needed once more for the release's code, since the manual's figures for separate machines are of three older builds: **what does that code gain there, in turn with the tuned rival and with 0.2.0?**

## What the benchmark needed

| Need | Options | Choice |
|---|---|---|
| The slowest fetches | The agents' figures do not exist for plain Spark. Spark's metrics give only each task's sum | A plugin wraps the executor's shuffle client, for every contender |
| A lost host | Destroying a machine needs a new one, and a new upload, for each run | Kill all its programs. Peers are refused at once, which is kinder than silence, to both sides |
| Its slots | Workers offered 64 cores, so Spark would have started the lost executors beside the others | A night's workers offer exactly what they use |
| The peak | An earlier night had 7.7 GB of live shuffles from 20 to 40 s | 30 s. The first tiny trial ended before that, so a mishap that misses is a fault of the run |

## The answers

These are runs of [the warehouse night](warehouse-night.md) at commit 2a422b4a, on six workers of 4 cores whose disks were capped at 150 operations and 120 MiB a second.
[The fault](../lab/real-kernel/README.md#races) came after 30 s, when the most shuffle data is live. The first four rows took turns, only twice. Every answer was right, and no job failed.

    benchmark.py --master m --workers w1,w2,w3,w4,w5,w6 --disk DIR --disk-mb-s 126 --another-user \
        night-12-worker-lost/direct,foreflow night-12/direct,hooks \
        night-12-foreflow-lost/foreflow-2048+dfs.datanode.drop.cache.behind.reads=true+dfs.datanode.drop.cache.behind.writes=true

| Fault | Who | Makespan, s | Mean job, s | The slowest 1% of fetches take over, s | The slowest, s | Failed tasks |
|---|---|---|---|---|---|---|
| A worker is lost | Tuned Spark | 253, 246 | 60.5, 57.8 | 6.7, 6.5 | 41, 31 | 44, 44 |
| | Foreflow | **184, 191** | 45.3, 47.8 | 1.4, 2.6 | 7.3, 7.7 | 26, 32 |
| None | Tuned Spark | 236, 229 | 53.0, 50.5 | 6.2, 6.8 | 34, 28 | 0 |
| Every agent and the controller are killed | Foreflow | 180, 233 | 44.5, 50.5 | 4.9, 5.9 | 22, 23 | 0 |
| They are dead from the start | Foreflow's hooks | 203 | 43.7 | 6.8 | 37 | 0 |
| None | Foreflow | 154, 164 | 39.4, 40.0 | 1.6, 2.8 | 5.1, 11 | 0 |

The last two rows are of slightly earlier commits, and ran before one of the machines was replaced. A fetch is timed in its reducer, and those that failed with the lost worker are left out.

1. **No.** Foreflow took 184 and 191 s, against 253 and 246. The loss cost it about 29 s and plain Spark about 17, probably because plain Spark has idle cores to make up for it. Neither side's slowest 1% moved.
2. **No.** It took 180, 233 and 203 s, against 236 and 229. Those three differ far more than the hook could explain, so they show only that it does no large harm.
3. **It was under half:** 38 and 40 s, where `observe` took 244 and 247 s and `active` 154 and 164. Linux counts these disks as 3% busy, because the cap lies above the device. [The estimate](what-was-saved.md) was changed for that, and no night ran afterwards.

I planned on 3.5 minutes a run and three runs of each. A run took its makespan and 110 s more, and plain Spark needed 230 s for this seed, where it had needed 157 for another on other machines.
One machine also vanished while plain Spark warmed up, for a reason that I do not know. So most rows have two runs, and the release's night was not raced on this rig.

## The soak

- **The heap swung by 4 MB.** The serial collector leaves garbage in three full collections of four. With that turned off, it wavers by 0.6 MB.
- **The first limit, of 3 MB, passed a planted leak:** a hook that kept every registration, at 240 bytes each. A limit of 1 MB caught it on one of Spark's two lines, so that is about the smallest leak that the test can see.
- **The test hung in its teardown.** `Process.onExit` goes by the process ID, and another process had taken that of an agent that was killed minutes before. Two other rigs had the same mistake.

## The upgrade

The first run of [the script](../experiments/upgrade-under-load/README.md) stopped only 0.2.0's supervisor. Its agent lived on, and `doctor` talked to that one. No job failed even so. systemd stops a unit's every process, and now so does the script.

## The release on the same rig

There was time for [the SQL job and the cached one](earlier-figures/0.3/real-kernel.md#results), on spindles. On that query the hook gains only 5% over 0.2.0's proxy, which is within the runs' spread. The first agent is nearly three times as slow as tuned Spark.

The agents reckoned to have saved 98 to 102 s of that query, which tuned Spark runs in about 20 s more than they do. Their hosts had Linux's default read-ahead, with which plain Spark is far slower, and no run observed at that setting. So this neither confirms the estimate nor refutes it.
