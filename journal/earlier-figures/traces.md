# The Facebook trace

One hour of a Facebook cluster, from [coflow-benchmark](https://github.com/coflow/coflow-benchmark): 526 shuffles and
37 TB among 150 ports. [The import](../../docs/lab/import.md) models it as CoflowSim does, with one non-blocking switch at 125 MiB/s a
port, no limit from disks, and every fetch open at once.

    ./foreflow import FB2010-1Hr-150-0.txt > fb.yaml
    ./foreflow simulate fb.yaml --policy stock,varys,foreflow

Each policy takes two to five minutes of one core of a busy AMD EPYC. The trace fixes every place and size, so there is
one run of each. CoflowSim's figures were not measured by this project.

| Policy | Mean shuffle time, s | Last finish, s | CoflowSim's mean | CoflowSim's last finish |
|---|---|---|---|---|
| `stock` | 58.0 | 4,382 | 70.6 (fair) | 4,431 |
| `varys` | 22.3 | 4,382 | 28.5 | 4,539 |
| `foreflow` | 34.8 | 4,382 | | |
| Each shuffle alone | 14.6 | 4,200 | 14.7 | |

**Foreflow's mean is 40% under `stock`'s, but 1.6 times that of `varys`,** and its last finish is level. Its longest wait
is 56 s. Most of the gap is in eight shuffles of 0.6 to 2.1 TB that arrive within five minutes. `varys` serves them in strict
order, and leaves fetches without a byte for 800 s. Foreflow lets no stream starve for a minute, and hurries
the reducers on crowded links, since those usually set the makespan. Both make the shuffles share the network.

The floors agree with CoflowSim's, so both read the trace alike. The policies come out about a fifth lower here, for
three reasons whose shares were not measured. CoflowSim admits shuffles in batches of 10.24 s, its fair policy does not
hand on spare capacity, and it charges a port for bytes to itself.
