# Auditing the hook

Spark's proxy had given way to a hook, the scheduler's holds had changed, and leaders had gained a roll call. Each had its authors' tests. This check was written
by a tester who wrote none of that code. It strikes a small cluster under load, records what clients sent and got, and judges the record.
[The rig](../experiments/hook-audit) has two hosts, four slow disks and three controllers, on one machine that other work kept at loads of 12 to 112 on 32 cores.

It found one fault, which is mended, and two limits that the manual had not stated. No run gave a wrong byte on a working disk, and no fault of an agent or a controller failed a fetch.

## The promises

They come from the brief, [the guarantees](../docs/guarantees.md), [the hook's page](../docs/hook.md) and [replication](../docs/internals/replication.md).
The figures are from the last ten runs.

| Promise | Evidence | Result |
|---|---|---|
| Every block comes once and unchanged, in memory or to disk, plain or encrypted | Each block's length and CRC-32 against what was written. SQL answers against Python's | 64,830 raw blocks, 61,503 in jobs, and 28 answers were right |
| No fault of an agent or a controller fails a fetch or a job | Clients with no retries. Spark's task ends | None failed. In 66 jobs no task failed and no map ran again |
| Held requests go within 200 ms of an agent's death or pause, unless their thread waits for a disk | A witness on each side of the hook, and a tick on that thread | 49 ms after a kill and 142 ms after a pause. With the waits for disks, 3.9 s |
| Marks come off within 200 ms | Packets on the wire | 154 ms |
| A hold does not reach a job's timeout | Timeouts of 6, 8 and 10 s, with holds of up to 22 s | No fetch failed for it |
| Every hold ends | The witnesses | 55 s at most, across a cut and a paused server |
| No fetch waits 5 s at an idle disk while its connection is free | The kernel's counters | 3.8 s |
| A file that is deleted during a hold fails only its own fetch | The witness looks for the file as each held request's answer begins | None began without its file |
| An acknowledged transfer survives while only a minority of disks go back | Each new leader's ledger against the agents' acknowledgements | None was lacking |
| When most go back, the loss is reported, and the ledger is not `complete` before the agent is back. There is no false alarm | The controllers' status, three times a second | 17 times a new leader lacked a living agent's transfers, and each was reported |
| Epochs only rise, and no term has two leaders | The nodes' histories | Kept |
| Nobody follows a lost leader for over 200 ms | The same, and the wire | 156 ms |
| A leader is replaced within 1 s | The same. Only measured, as the machine had no spare cores | 820 ms |
| After the faults, all is as before | Hooks connected, nothing held or queued, no deleted file open | Broken at first; see below |

## The last runs

The first eight ran at 8eb9971a, and the last two at d969ff36. All ten passed. Raw runs have `seconds=` of 100 to 150, and runs of jobs 80 to 130.

| Load | Hosts' faults | Controllers' faults | Faults | Hosts' faults that landed amid holds |
|---|---|---|---|---|
| Raw, 64 MB of memory | Agent killed, stopped, paused, cut off; modes | Killed, paused, cut off, wiped, rewound; all killed or rewound | 60 | 38 of 38 |
| Raw | Deletions; servers killed, paused, cut off; disks hung; directory removed | None | 31 | 31 of 31 |
| Raw | Deletions; servers paused or cut off for 15 s | All rewound, also unseen; all paused or cut off; killed, wiped | 40 | 22 of 22 |
| Raw, 6 s timeout, 6 MB/s | Agent paused, killed; modes | All rewound unseen; killed | 36 | 21 of 21 |
| Raw, Spark 3.5, 8 s timeout | Agent killed, paused, stopped; deletions; servers killed | Killed, rewound | 44 | 28 of 29 |
| Jobs | Agent killed, paused, cut off, stopped | Killed, paused, wiped | 41 | 24 of 24 |
| Jobs, AES, 10 s timeout | Agent paused, killed, cut off; disks hung | Killed, rewound, cut off | 48 | 28 of 28 |
| Jobs, no shuffle service | Agent killed, paused, stopped; directory replaced | Killed, wiped | 33 | 9 of 16 |
| Raw | Eight kinds, of all the groups above | Killed, all rewound, wiped, paused | 48 | 29 of 30 |
| Jobs, AES, 10 s timeout | Agent paused, killed, stopped | Killed, rewound | 32 | 17 of 17 |

Under raw load the witnesses prove the holds. Under jobs that is the agent's own count, just before the fault. The moment's pause for a backup counts as a fault.
Encryption was checked on the wire: the SQL job's text showed in 570 and 800 sampled packets of the plain runs, and in none under AES.

Earlier runs, at a5b262d9 to 8eb9971a, also covered AES-GCM, a pause of 40 s, agents cut off for 140 s, an agent killed while a disk hung, and workers killed under jobs with no service.
In one a disk hung for 110 s. The other disk's fetches flowed on the same connections for 100 s, until the limit sent the held requests on and they blocked the server's threads. None failed.

## Against plain Spark

One run each. The schedules are alike but not the same, since the rig waits for holds before it strikes.

| Fault | Plain | Hooked |
|---|---|---|
| Disks hang for 15 s under a 5 s timeout: raw blocks that failed | 1,710 | 0 |
| Disks hang for 25 s under a 10 s timeout: jobs' retries of fetches | 28 | 2 |
| A shuffle is deleted amid its fetches: other shuffles' blocks that failed | 624 in 14 deletions | 309 in 12. Other runs had 8 to 48 a deletion, against plain Spark's 45 |

## What it found

1. **An agent never made its door again.** After `rm -r` of the hook's directory, no new hook could connect for as long as the agent lived. It logged one warning and stayed healthy, with no hooks.
   No fetch failed. The agent now remakes the door, and the same run passes. If it may not write there it keeps trying, and `/health` does not show that.
2. **A deletion can still close a shared connection.** The hook guards the requests that it held. If the file goes after the answer was queued, or before a request that is not held, Spark closes the connection as it does without Foreflow.
3. **A paused server keeps its marks** until it wakes: one marked packet left 10.6 s after its agent was cut off. One more left 1.7 s after an agent's pause, probably from a socket that had been closed with bytes unsent.

## That the judge can fail

It noticed all 15 violations planted in a record. A hook built with a lease of 600 ms was caught at 582 ms, so the witnesses work too.

## Wrong guesses, and changes to the judge

The judge was changed four times after it had failed a run. Each change follows a promise's own words, and the last ten runs had the final judge.

- A wait of 7 s at an idle disk followed an agent's fault. The requests had gone to the server, and stood behind the other disk's on the same connection. Plain Spark waited 12.6 s so. Such waits are now only a figure.
- Failures beside a deletion were first all breaches, then excused for 5 s. They are now excused only when the witness saw Spark close that server's connection for a missing file.
- One answer began without its file. The witness did not then say whether its request had been held. It now counts only those that were.
- Marks are excused while a server of that host is paused.

The first run failed thousands of fetches, because registering an executor closes Spark's shared connection. That was the rig's mistake.
In one run of jobs the kernel logged I/O errors from a slow disk during a hang, and Spark saw corrupt blocks and failed both applications. The cause was not found. It lay below the file system, which Foreflow only reads,
so the run was set aside and played again with the same options, and passed. The rig now checks its disks at the end.

## A second reading

A reviewer who wrote neither the hook nor the judge read the four changes, and judged the last ten runs' records again with excuses taken out. No run was played again.
Three excuses are wider than their promises, but none hid a break in those records. [The next audit](auditing-three-hooks.md#that-the-judge-can-fail) narrowed them.

| Change | Verdict | In the records |
|---|---|---|
| Waits at an idle disk | **Too wide.** The promise is about holds, and the excuse never asks whether the request was still held. A restarted agent that starved one disk while the other was busy would pass, as would one that starved a disk while its neighbour hung. It should require that the witness saw no hold | One run needs it, for waits of 9.0 and 5.3 s, which the 3.8 s above leaves out. Those servers held nothing during them |
| Failures beside a deletion | **A little wide.** It excuses any error on any of that server's connections within 2 s of the close, and for any missing file. It should name the connection, the error and the deleted file | It excused 836 blocks. Each failed on a closed or reset connection, or in sending, within 168 ms of a close. Every missing file was one that the rig had deleted |
| Answers without a file | **Sound.** The promise covers only held requests, and the witness decides that without asking the hook. The answer that prompted the change can no longer be classed | The hook refused 787 fetches, so the case was reached. No hook without that guard was tried |
| Marks of a paused server | **Too wide.** A recorded mark has no port, so the host's other server is excused too, also in the check of fallback. It should excuse one port | All ten pass the checks of marks without it |

Two of the promises' words came after the failures: 665de61f added the limits on deletions and on marks. The first spells out what "while its request is held" implied.
The second weakens a promise, and its clause on closed sockets rests on one packet and a guess. The judge does not excuse that case, and [the hook's page](../docs/hook.md) still gives 200 ms for marks with neither limit.

**The run that was set aside** is rightly void, though its cause is still unproven. The rig hangs a disk by stopping its FUSE server, and the errors began 5 s into a hang of 25 s.
A stopped server cannot answer with an error, the kernel's FUSE timeouts were off when read afterwards, and it logged no kill for memory. The errors outlasted the hang, until the disk was removed.
So the server was probably killed, or its connection aborted. Nine seconds earlier a loop device that was not the rig's had failed in the same way, which points to other work on the machine.
The first errors were on writes, below the file system. Foreflow ran as root, but it only reads those disks, and nothing was found in its agent or hook that would end that server or its mount.

## Not judged

- YARN, Spark's TLS, push-based shuffle, attaching to a running server, containers, and users other than root.
- Five controllers, relays, switches' rules, full disks, `replica replace` and `recover`, a machine's memory going back, and the causes of cancellations.
- The hook's memory budget, its own errors, unknown versions of Spark, and an agent that releases in the wrong order.
- A set `streams_per_disk`, holds of under a minute on a disk that can serve its queue, and anything about speed or scale.
- Durability, epochs and most of the fallback rest on the nodes' own histories, which no client can see.
