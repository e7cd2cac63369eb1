# What reading ahead gains

This page compares [reading ahead](../../../docs/internals/read-ahead.md) with two baselines. `local` limits each disk's streams and reads nothing
ahead. `local-readahead` adds a fixed read-ahead with the same memory, and predicts nothing. Times are in seconds, and a cell with
two figures gives the makespan and then the mean job time. No schedule could end a night before its [bound](../../../docs/lab/scenarios.md#the-bound).
[The journal](../../block-cache.md) says what each part gains by itself. Simulated figures are of commit ad1ca740.

## Many waves of reducers

These six simulated nights have 120 to 240 hosts, and far more reducers than slots. Most mix blocks of 100 kB to 20 MB. The
defaults were tuned on them. Each cell is one run of seed 1, and the last row has geometric means. The baselines ran at commit 6d5b78f3. For 16 GB, add `agent_memory: 16GB`
to the scenario's `cluster`.

    ./foreflow simulate scenarios/waves-a.yaml --policy local,foreflow --seed 1

| Night | Bound | `local` | `foreflow`, 1 GB | `local-readahead`, 16 GB | `foreflow`, 16 GB |
|---|---|---|---|---|---|
| `waves-a` | 181 | 364 / 152 | 332 / 121 | 341 / 130 | 278 / 101 |
| `waves-b` | 167 | 442 / 186 | 293 / 104 | 285 / 136 | 240 / 86 |
| `waves-c` | 240 | 528 / 167 | 385 / 111 | 359 / 144 | 296 / 86 |
| `waves-d` | 153 | 404 / 214 | 291 / 121 | 296 / 137 | 235 / 89 |
| `waves-e` | 189 | 606 / 233 | 374 / 117 | 383 / 128 | 314 / 98 |
| `waves-f` | 118 | 383 / 207 | 233 / 97 | 288 / 130 | 198 / 75 |
| All | 171 | **447 / 191** | **314 / 111** | **323 / 134** | **257 / 89** |

With 1 GB, Foreflow is 1.42 times as fast as `local`, and 3% of the night's bytes are read ahead in vain. With 16 GB it is
1.74 times as fast as `local` and 1.26 times as fast as `local-readahead`, and takes 1.5 times the bound. `local-readahead`
reads 32 MB at a time here, which was the best of 16, 32, 62 and 125 MB in an earlier simulator.

Little of the remaining time is spent seeking. Only a few jobs have slots at once, so their busiest disks set the pace.

[Earlier runs](../simulated.md) cover larger blocks, twelve disks a host and single jobs. One single job in twenty ended over 3% later than under the best baseline.

## Small blocks

These are simulated makespans for each scenario's own seed, with blocks of about 100 to 200 kB in most jobs.

| Night | Memory | `local` | `local-readahead` | `foreflow` |
|---|---|---|---|---|
| `lab-small-blocks` | 1 GB | 116 | 31 | 24 |
| `lab-small-blocks` | 256 MB | 116 | 99 | 26 |
| `lab-small-blocks` | 64 MB | 116 | 111 | 46.5 |
| `small-blocks-mixed` | 1 GB | 84.5 | 45 | 35 |
| `sim-240-small-blocks` | 1 GB | 243 | 90 | 22 |
