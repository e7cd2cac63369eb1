# What scans wait for

**Problem.** In [the site's night](where-the-site-night-goes.md), tasks spent a third of their time reading tables. In the map stages of the last chain it was 85 to 90%, while the disks were little over half busy.

**Decision.** A task waits for a cold block's disk fewer times. The hook tells the agent sooner, and a long read takes its turn at once. Reading a task's short columns together was built, and [taken out again](#the-two-predictions-counted).
[The manual](../docs/internals/tables.md) has the rules. Map tasks took 4 to 8% less time. **The night's makespan did not measurably change.**

## One task

[A patch](../experiments/what-scans-wait-for/README.md) logged every read of six DataNodes, in a `healthy` night of seed 61 on separate machines. A task of `training_set` reads two files of 11.5 MB, and took 2.2 s.
On an idle disk a file took 0.24 s. This one met a busy disk:

| Step | ms |
|---|---|
| The DataNode reads the head of the checksums, before the agent hears of the read | 1,011 |
| The footer, and the rest of the checksums | 215 |
| Two columns of 0.1 MB, one after the other. The hook did not show them | 283, 592 |
| A column of 11 MB: 2 MB out of turn, and then the rest | 1,666 |

| All reads of that night | How many | Over 0.1 s | Seconds | Of those, held by the hook |
|---|---|---|---|---|
| Footers | 20,353 | 1,077 | 785 | 17 |
| Columns of up to 4 MB | 2,912 | 945 | 393 | 6 |
| Longer ones, whose 13.7 GB need 230 s | 805 | 805 | 921 | 198 |

- **Over half of the wait is for a tenth of the bytes.** A drive serves a stream to its end before it seeks, so each short read waits for what is left of somebody's 10 to 25 MB. In a later run, half of that time was behind the agent's own long reads of tables. We infer that the rest was behind writes and shuffles.
- A block's reader lost 0.36 s if its disk had just been idle, and 1.3 s if it had been busy.
- The trace also showed a bug. A DataNode rounds a read's start down, so one packet reached into the next held step, and the DataNode read 256 kB by itself, out of turn.
- The agent heard of each footer four times or more.

That stage moves 4.6 GB, which its 18 disks could do in about 5.5 s with seeks. It took 14 to 16 s, beside another job. Three slots that each wait for one read cannot keep three disks busy.

## One host

A night's runs differ by more than most of these changes gain. So a program plays one host: three slots, three spindles of 60 MB/s, a real DataNode and agent.
A wide task reads like the one above and writes 23 MB, and a narrow one reads four columns of 2.7 MB in all. Cells are a stage's seconds: the mean of six rounds, and their range. The machine was crowded, and the designs ran side by side.

| | Wide | Narrow | Wide, beside narrow | Narrow, beside wide |
|---|---|---|---|---|
| Before | 12.5 (11.9–13.7) | 6.6 (5.3–7.7) | 14.8 (13.2–16.8) | 13.5 (12.8–14.1) |
| **Tell the agent sooner, and take the turn at once** | 12.3 (11.1–13.5) | 6.1 (5.4–7.0) | 14.7 (13.6–16.8) | 13.0 (11.7–14.6) |
| And read short columns together | 11.8 (10.8–13.2) | 5.2 (4.8–5.6) | 14.4 (13.5–15.5) | 9.3 (8.7–9.9) |
| That, with every footer cached | 11.2 (10.2–11.8) | 4.6 (4.2–5.0) | 14.2 (12.4–16.5) | 7.8 (7.0–9.0) |
| That, with writes that give way to reads for 3 s | 10.8 (9.5–11.8) | 5.4 (4.9–6.2) | 12.7 (12.0–13.7) | 7.8 (7.1–8.5) |

In an earlier set, whose outputs were synced, HDFS alone took 15.2, 8.5, 19.6 and 16.3 s, and Foreflow before these changes 14.3, 6.2, 16.9 and 14.6.

## The night

Each figure is one run on seven virtual machines. "Map tasks" is the time of all tasks that read tables. Other tenants took 2 to 6% of the processor time, and 7 to 12% in the runs with a star.
All rows after the second include it.

| | Makespan | Map tasks, s | A host's seeking for tables and checksums, s |
|---|---|---|---|
| Before | 160, 163* | 2,810, 3,106* | 34, 37* |
| **Tell the agent sooner, and take the turn at once** | 158, 163* | 2,683, 2,884* | 34, 33* |
| Predict all columns, and keep footers cached | 148, 152 | 2,587, 2,787 | 29, 35 |
| That, with an eighth of the tables' delay in the disk's order | 150 | 2,536 | 32 |
| That, with the disks' queues in the NameNode within half a second | 150 | 2,593 | 28 |
| Such queues, which also count how busy a disk is | 184* | 2,754* | 31* |
| A short read ends the agent's turn | 169* | 2,854* | 35* |
| Read short columns together, on a later main | 156 | 2,573 | 34 |
| That, with writes that give way for 2 s | 152 | 2,678 | 32 |

The starting build took 151 s in a run with no trace.

| Not kept | Why |
|---|---|
| Keeping footers cached, by using their pages as the cache turns over | It took a tenth of the spare memory, and still lost 150 to 280 of a host's footers. What it gained in a night could not be told from the noise. It is the one most worth another race |
| Predicting long columns | A wide stage gained nothing, 14.3 s against 14.0, and a guess had to hand its turn over to the real read |
| Predicting at the footer, before any column | Played on the trace, it covered twice as much waiting, and wasted 1.9 GB against 0.25. An executor runs wide and narrow scans of one table at once |
| Fresher advice on replicas | It sent 1.3 to 1.6 GB more to other hosts, and map tasks took as long. A queue shows neither the writes in a drive's cache nor what a reader will ask for |
| Ending the agent's turn for a short read | On one host the narrow stage fell from 12.4 to 8.8 s, and the wide one beside it rose from 16.5 to 18.5. In the night, short reads waited about as long as before |
| Writes that give way | In the night they took 8 s more of seeks, and map tasks gained nothing. Linux starts writes itself once a tenth of the spare memory is dirty, which is two outputs there. It may pay on hosts with more memory |

My wrong guess was that fewer waits would add up to less waiting. On a busy disk most of what is spared moves to the task's next read.

## The two predictions, counted

Neither had moved a night's makespan, so we counted what each spares. [The trace](../experiments/what-scans-wait-for/README.md) is of the warm-up and the first part of a night on two hosts at scale 1, with an emulated cache of 400 MB each.
Its machine was too crowded for times to mean anything, and it was cut off after ten minutes.

| Prediction | Its code | What it did | Decision |
|---|---|---|---|
| A task's next short columns, from its executor's last task | 190 lines, twelve constants | 68 loads stood in for 74 reads, so it spared waits and hardly a seek. About 600 other short loads still needed the disk. Of its 47 MB, 9 were never asked for | **Taken out.** A stage of narrow scans loses what the one host above showed, 15 to 30% |
| A block whose footer was cold is cold | 29 lines, two constants | Of 103 long reads, nearly all cold, two took the head out of turn. Without it every cold one does, which is [a filed bug](bugs/short-table-read-takes-two-operations.md) | **Kept.** It spares a seek and a wait for each long read, and reads nothing in vain |

## What it costs elsewhere

[The older program](../experiments/scans/README.md) timed other kinds of read on one spindle, on a very crowded machine. A lone stream, a slow client and cold lookups of 64 kB were as before, and twelve streams took 14.4 to 16.0 s before and 14.5 to 15.1 after.

At first the hook showed every short read for 5 s after a footer. Then 3,000 cached lookups took 9 to 18 s, against 2 to 10 before. It now shows sixteen, and they take 2 to 8.

## What is left

Only more reads at once can fill the disks, and no host knows which block comes next. Spark gives a host the next task that has a replica there, so a host reads a third of its blocks of a table, and a wrong guess costs as much as a right one saves.
An executor knows its task's second file, but reading that early would be our I/O under the user's name. Neither was built.
