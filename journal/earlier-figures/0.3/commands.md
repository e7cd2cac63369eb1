# How long the commands take

Most commands end in about a second, much of which is Java's start. The slow ones are `certs` for a whole large cluster,
and `import` and `simulate` for a large night.

The times are seconds from start to exit, on two vCPUs of an AMD EPYC whose other cores and disk were in use. A range covers
three runs, and a single figure is one run or three equal ones. The inputs were generated, apart from the small Spark log and the two public traces.

## Commands that work on files

| Command | Small input | Seconds | Large input | Seconds |
|---|---|---|---|---|
| `--help`, `--version`, `settings` | | 0.3-0.6 | | |
| `topology` | 4 hosts | 0.5-0.7 | 10,000 hosts | 0.8-1.1 |
| `topology --update` | 4 hosts | 0.5-0.6 | 10,000 hosts | 2.5-2.6 |
| `rules`, for one leaf | 4 hosts | 0.5-0.6 | 10,000 hosts | 1.2-1.3 |
| `certs`, for every node | 4 hosts | 0.9-1.0 | 10,000 hosts | 22-27 |
| `certs --renew`, for one node | 4 hosts | 0.6-0.7 | 10,000 hosts | 0.6-0.9 |
| `import` | One Spark log | 0.8-1.0 | 200 logs of 2.4 million tasks, with `--largest 1000` | 17.7 |
| | | | One log of 17,000 streaming batches | 13.8-15.6 |
| | The Facebook coflow trace | 1.2-1.3 | A day of SWIM | 3.8-4.2 |
| `simulate` | `tiny.yaml`, three policies | 1.1-1.3 | `sim-240.yaml`, 20 TB, one policy | 19 |
| `check` | A run of 792 blocks | 0.9-1.2 | A run of 78,000 blocks | 2.5-2.7 |
| `scatter plan` | 4 hosts | 0.8-1.0 | 200 hosts | 6.4-7.2 |

`certs` uses every core, and took 14 s on four. It flushes each key and certificate to the disk, so it is slower when the disk is busy.
The simulator follows every fetch, so many tasks make it slow. The imported night of 1,000 shuffles has 200 million blocks,
and after ten minutes on a busy machine, 59% of it had been simulated.

## Commands that ask a cluster

Three controllers and one agent ran on the same machine, without TLS. One program stood in for all the other agents, and
repeated the real agent's answers. The controllers had learnt eight nights of jobs. No fetch was under way.

| Command | 4 hosts, 10 jobs a night | 2,400 hosts, 5,000 jobs a night |
|---|---|---|
| `doctor` | 1.2 | 1.3-1.5 |
| `status --all` | 0.7-0.8 | 1.7-2.0 |
| `mode --all` | 0.6-0.7 | 1.4-1.8 |
| `verdict --all` | 0.7 | 1.3-1.4 |
| `replica list` | 0.6-0.8 | 0.5-0.7 |
| `forecast` | 0.8-1.0 | 0.7-0.8 |
| `jobs` | 0.8 | 1.1-1.2 |
| `night` | 0.9-1.0 | 1.9-2.0 |

In the large cluster, the leader answered one request each for `/health` in 1 ms, `/metrics` in 16 ms, `/api/plan` in 14 ms
and `/api/jobs` (690 kB) in 9 ms.

## The lab

These were timed while the machine was overloaded. With all 32 vCPUs to use, `up` took 15 s, `status` 1.2 to 1.4 s and `down` 2.4 s.
`explain` took 1.9 s during a night of 15 hosts. On an idle machine, `run` adds about 11 s to that night's makespan, to start, check and stop it.
`demo` takes 6.5 minutes on two vCPUs. The benchmarks have pages of their own. `replica replace`, `replica recover` and `scatter report` were not timed.

## The test suite

`./mvnw verify` in a fresh clone, without root, took 13 minutes on two vCPUs, while the rest of the machine was busy.
More than half of that goes to the tests that start real processes, above all those of Hadoop, Spark and `run`.
