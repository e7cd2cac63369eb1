# The Facebook trace

This is one hour of a Facebook cluster, from the [coflow-benchmark](https://github.com/coflow/coflow-benchmark) project: 526 shuffles
and 37 TB among 150 ports. [The import](../../../docs/lab/import.md#coflow-benchmark-traces) models it as that project's simulator, CoflowSim, does,
with one non-blocking switch at 125 MiB/s a port, no limit from disks, and every fetch open at once. Only the order of shuffles can
gain anything here.

    ./foreflow import FB2010-1Hr-150-0.txt > fb.yaml
    ./foreflow simulate fb.yaml --policy stock,varys,foreflow

The trace fixes every place and size, so there is one run of each [policy](../../../docs/lab/simulator.md#policies), at commit 6be98e72. They take one to ten minutes
each on one core of a busy AMD EPYC. CoflowSim's figures were not measured by this project.

| Policy | Mean shuffle time, s | Last finish, s | Longest wait, s | Fetches timed out | CoflowSim's mean | CoflowSim's last finish |
|---|---|---|---|---|---|---|
| `stock` | 58.0 | 4,382 | 0 | 0 | 70.6 | 4,431 |
| `varys` | 23.8 | 4,388 | 120 | 205,504 | 28.5 | 4,539 |
| `foreflow` | 35.2 | 4,382 | 99 | 0 | | |

**Foreflow's mean is 39% under that of `stock`, but 1.5 times that of `varys`. The hour ends no sooner under any policy,** since no
schedule could end it before 4,200 s. `varys` serves large shuffles in strict order, so the fetches of the others time out, and 17
maps run again. Foreflow lets no stream starve for that long, which makes large shuffles share the network.

Both baselines' means come out about a sixth lower here than in CoflowSim. There are three known differences, whose shares were not
measured: CoflowSim admits shuffles in batches of 10.24 s, its fair policy does not hand on spare capacity, and it charges a port for
bytes to itself.
