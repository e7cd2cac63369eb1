# What binds the simulated night of 240 hosts

**Problem.** On `sim-240`, Foreflow takes 472 s and a local limit of four streams 476, for a bound of 374.

**Decision.** Nothing was changed. One disk sets the makespan, and most of its idle time comes before anybody can know that it will.

That disk has 374 s of bytes, and seeks for 15 s. The next busiest has 330. These are its busy seconds in each 20 s, with the file's own seed.

| | Makespan | Mean job | 0 to 160 s | After that |
|---|---|---|---|---|
| Foreflow | 472 | 68 | 3, 4, 4, 5, 11, 15, 18, 19 | Never idle |
| With a priority for `job80` and `job32`, which use that disk early, and for `job13`, which a third waits for | 465 | 91 | 4, 8, 7, 13, 13, 12, 9, 19 | Never idle |
| With one and two nights of history | 469, 470 | 75, 75 | | |

- **It idles for 81 s, and 64 of those are in the first 80.** Until then it has at most 84 s of work, and looks like any other disk. Three jobs bring 259 s more, and their maps begin at 75 s or later.
- An order that kept it busy from 80 s on would gain 17 s, or under 4%. Even priorities that were chosen with hindsight gained 7 s, and made the mean job a third longer.
- [A bound that allows for jobs' starts](../experiments/tighter-bound) is 397 s, or about 412 with the seeks. Foreflow takes 1.15 times that.

The cure is to put fewer outputs on that disk: its host's four disks have at most 193 s of bytes each, on average. That is what [steering tasks](task-hook.md) is for on real hosts. A scenario fixes each output's disk, so the simulator cannot show it.
