# Waking someone, and saying why a night was late

## The problem

A model that used 0.3.1 as an operator would found that no alert was about the night, and that `night` said which job was late and never why.
A job that had waited 100 minutes in a queue looked like a slow one.

## When to wake someone

| Option | Why not, or why |
|---|---|
| When the forecast's range passes the deadline | The range is about half as wide as the night at first, so a healthy night with an hour to spare would page. `forecast` exits with 3 for this |
| **When the expected end passes it** | A failed or queued job moves that at once. A running job moves it only once it has overrun |
| A rule `{match: "*", deadline: ...}` as the night's deadline | It gives daytime queries a deadline too, and one late chain raises an alert for each of its jobs. So `jobs.deadline` is a setting |
| Waiting for every overdue job while the night has a deadline | A large site lacks some job every night, and would be paged for each. The cost is that a last job which never starts is dropped after a 20th of the night, unless it has a deadline of its own |

These were reasoned, and not raced. The job that the night waits for is in the alert's text and not in its labels, since a new label would page again at each job of the chain.
A failure that is only assumed raises nothing, or a ResourceManager's outage would raise an alert for every running job.

`NightAlertsIT` runs the shipped rules under Debian's Prometheus 2.42, against a real controller. Nothing is even pending in 90 s of a healthy night. All three alerts fire after a failure, over three hours before the deadline, and clear.
Grafana was not run, but that test runs the new panels' queries.

## One way of splitting lateness

Each job of the chain has five moments: it may start, it is submitted, its last attempt is submitted, it is launched, and it ends. Each is so much later than usual.
The growth from one to the next is booked to the cause in between, so the causes always add up. Slack before a job shrinks every cause so far alike.

Only the overrun of a run needs inference. Work at a share s of its speed for t seconds loses t(1 - s). That bounds what a disk or an uplink can have cost, and twice the data is half the speed.
Each suspect gets up to its bound, and what none can explain is the rest.

A run stores its three worst faults of hardware, by name and bound. A leader's own lists would have needed no new field, but lose uplinks at a failover and disks after two days.
Reducers' waits at a disk would be better evidence than the time at fault. We did not use them, since steering takes shuffles off a slow disk, and tables' reads and writes there are not timed by job.

## What failed

| First version | What showed it | Now |
|---|---|---|
| A cause was named from 3% of the night, and only overruns counted | A slow disk that had slowed nothing was blamed for chance, at seed 65 of 100 made-up nights | 5%, and a run that was faster than usual counts in the suspect's favour. Both were changed at once, on the same seeds |
| More data was judged by the job's own shuffles | On a real night with twice the data, the chain's longest job read tables, and its shuffles grew from 24 to 28 MB. More data got 35 s of 132 | Also by the shuffles of all the jobs beside it, which gives 76 s. On a quiet machine both versions give 99% |
| A weak uplink counted at its last estimate | That estimate climbs before the fault clears: 0.7 for a mean of 0.25, in a test | Its mean |

[The real nights](../docs/performance/foresight.md#why-a-night-was-late) were run before the last two changes, and their stored runs were then read again with the final code.
Each is a single night. Where one fault was planted, we take all of the lateness for its true cost, though healthy nights differed by up to 3 s.

## Limits

- On the starved machine, 32% of the cores' time was taken by others. The planner then estimated three emulated uplinks to be weak, and `night` repeated that. Nothing tells it of a shortage of cores.
- The job that was held back by 30 s then ran alone, and 11 s faster. `night` gives the late start its 30 s and shows the time made up, though without that cause the night would have ended only about 20 s sooner.
- On the night of the weak uplink, the chain began with a job that had only happened to end a second before the next one's start. That is the inference of dependencies.
- A job with no shuffle has no hosts, so no disk is named for it. Tables that grow while no shuffle does are in the rest.
- The 5% is 24 minutes of an eight-hour night. A smaller cause shows only in the chain's table.

## Time

With five nights of 100,000 jobs, in chains of 100, on a busy machine: `forecast` takes 1.5 s, `night` 8 s, and `/metrics` 0.1 s. A queue of 90 minutes that was planted in one job was named, with 89.6.
We did not time `night` without the split.
