# Commands, the API and the pages

Seconds from start to exit, on two vCPUs of an AMD EPYC that other work shared. A range is of three runs or more, and a
single figure of one. The large inputs were generated for this page, apart from the two public traces.

| Command | Small | Seconds | Large | Seconds |
|---|---|---|---|---|
| `--help`, `--version`, `settings` | | 0.3-0.4 | | |
| `status` | No cluster | 0.3 | 23 stand-in nodes | 0.8-0.9 |
| `status`, on 28 vCPUs | | | The cluster of `up` | 0.7-0.85 |
| `doctor` | 4 hosts | 0.4-0.5 | 10,000 hosts | 0.9-1.0 |
| `certs` | 4 hosts | 0.7 | 10,000 hosts | 18 |
| `mode --all` | | | 2,400 stand-in agents with no TLS, 24 of them silent | 4.6 |
| `import` | One Spark log | 0.5 | 5,000 copies of it, 137 MB | 5.3 |
| | The Facebook coflow trace | 0.7-0.9 | A day of SWIM | 1.9-2.1 |
| `simulate`, three policies | 9 hosts, 10 jobs | 1.4-1.7 | 2,400 hosts, 5,000 jobs, 39 TB | 41 |
| `check` | | | 297,000 events | 3.5-4.4 |
| Refusing a settings file | 100,000 levels deep | 0.3 | 40 MB, or aliases for 1.8 billion values | 0.3-0.5 |
| Opening `report.html` in Chromium | | | That night of 5,000 jobs, 2 MB | 1.5 |

`drain` takes 14 s a host with `--limit 1s`, most of it the `--gap`. On 14 vCPUs, `up` takes 10 s, `down` 2 s, and `demo`
116 s. The other commands run a night or a benchmark, and have pages of their own. `replica` was not timed.

## A running cluster

On 14 vCPUs that the cluster itself kept busy: `run scenarios/lab-degraded.yaml`, and `bench storm --spread 1s` with up to
800,000 live transfers. Five requests each with `curl`, without TLS; the first is usually the slowest.

| Milliseconds | 24 hosts | 2,400 hosts |
|---|---|---|
| The leader's `/health`, `/api/status` and `/` | 1-7 | 1-5 |
| `/metrics` | 7-24 | 5-27 |
| `/api/plan` | 2-6 (15 kB) | 5-37 (184 kB) |
| `/api/shuffles`, all of them | 3-33 | 2-18 |
| An agent's `/health`, `/api/status` and `/metrics` | 2-41 | |
| The live page, until Chromium has drawn it | 205-225 | 147 |
| `foreflow explain` | 1,040-1,440 | 800-940 |

## The test suite

`./mvnw verify` in a fresh clone, on two vCPUs that other work shared, takes 8.5 minutes:

| Part | Seconds |
|---|---|
| Compiling, with the linters | 100 |
| Unit tests | 123 |
| Tests of real processes, mostly spent starting Java processes | 281 |
