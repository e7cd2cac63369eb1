# A fourth audit

**Problem.** Since [the third audit](a-third-audit.md), agents had come to outlive their supervisors and to have standbys, Spark's one added setting had
been dropped, Hadoop's replies were resumed after a cut, and the gate, the reading ahead, the reports and the elections had changed. The agent had also
begun to write tasks' files early and to read their spills, which it does only where memory is short. No audit had run there.

## What the old checks missed

The promises were listed again from the manual, and set against [the rig](../experiments/fault-audit). Its edits since b54f342a had only made it stricter.

| Gap | What was done |
|---|---|
| The checker excused a closed port during any supervisor's restart, which the manual now rules out | It excuses only the previous release's supervisor |
| Holds at idle disks were judged only by `foreflow check` | The second checker judges them too |
| The rig dropped every output from the cache, so the short path for cached streams was hardly reached | The story `cached` |
| No host was short of memory | `bounded` and `scarce`. Agents' counters are now recorded, to show what a story reached |
| The first `scarce` read no spill ahead, since its spills lived for under a second | `spills`, which slows its maps and drops their spills |
| Hadoop's answers were checked only by the lab, and only with tuned retries | `mapreduce.py`, with a job that records what it sends and gets, at Hadoop's defaults |
| An upgrade seldom met a new executor's call for its neighbours' directories | `upgrade-short` |

## The promises

The last column is for 24 runs of commit b07fd215, which are [in the manual](../docs/performance/faults.md). No run was repeated, and no limit was changed.

| Promise | Result |
|---|---|
| An acknowledged transfer is known to every later leader | Held: 72,150 acknowledged, 14,145 owed, under 372 leaders |
| A cancellation has a cause | Held: 1,467 transfers |
| Epochs only rise, no nonce is taken late, and a deposed leader installs nothing | Held: 745,830 messages |
| Bytes are exact, once and in order | Held: 963,217 blocks and 100 SQL answers. The lab checked four more jobs' answers |
| Default routing within 200 ms | Held in 154 cases: at most 160 ms after a nonce, and 167 ms for a mark on the wire. One figure of 281 ms counts from the start of a cut that took 415 ms to make |
| A job is never blocked, no task fails and no map is rerun, with no Spark setting | Held: 751 jobs, under 1,143 faults |
| No hold lasts a minute, or 5 s at an idle disk | Held: 47 s, and 2.8 s |
| No client is refused while an agent or supervisor of this version restarts | Held: 128,103 clients, of whom only the old supervisor's were refused |
| Reading ahead gets no process killed; early writes and reading spills change no file | Held. In `scarce` one agent started 769 writes and one lost 61 MB to the kernel. In `spills` one read 82 MB of spills |
| An agent's restart cuts no reducer's reply | Held through 35 restarts. **Broken once in the first pass** |
| An agent is back within 2 s | **Missed 18 times in 243.** Six had little memory, and so mostly no standby. Twelve had one, at load averages of 29 to 37 on 8 cores |
| Placement resumes within 1 s | **Missed twice in 135**, under MapReduce at a load average of 23 on 8 cores: 1,320 and 3,370 ms |
| A rolling upgrade from 32c34be fails no fetch for good | Held in three runs. The ports were closed for 0.9 to 1.8 s, where the manual had said under a second |
| Stored state opens whole | Held: 800,000 transfers from 32c34be, and 892,559 from b54f342a |
| 32c34be's manual still works | No option of a command and none of its settings is gone. Its `simulate`, `run`, `check`, `scatter plan` and `bench layout` examples run |
| Jobs' runs survive failovers, and the night's end is forecast | Held: 77 runs compared. Four forecasts were from 5.0 s early to 0.5 s late, each within its range. A bystander stayed a second predecessor on all five nights |

The manual makes both missed claims only for machines with cores to spare, and the 2 s only with a standby. The checker does not excuse them, so
`scarce`, `cached`, `spills`, the encrypted run and `mapreduce.py` fail it. It also says that the two `demo` runs lack evidence of blocks and jobs, which they do
not record. The 3,370 ms belong to an agent that had been killed over 6 s earlier and was still loading. The checker takes such an agent to be healthy.

## The first pass

Twelve runs of 00a909dc had 662 faults, 474 jobs, 694,057 blocks and 93 SQL answers. The four promises held.

- **A reducer saw a failed fetch.** Its reply of three blocks was cut in the third. The agents at its two ends were then killed or paused six more times in 50 s.
  A repetition starts from the reply's first byte and waits its turn again, and the supervisor gives up after two that get no further than the cut. That fits
  the reducer's log, though nothing logs the cause. Hadoop asked again, no map was rerun and the answer was right. This was not mended, and the manual now states the limit.
- **The 2 s was missed 14 times.** Eight misses, of up to 3.0 s, came with a standby at load averages of 50 to 110 on 32 cores. Six, of up to 4.0 s, came in `scarce`.

## After the last fixes

Commit f58d72b8 changed the gate, and c048e536 the controller's heap. So `severed`, `crossfire`, `leaderless`, `mapreduce.py` and the story `faults` ran once more at
d714a4ec, with new seeds, on 32 shared cores at load averages of 36 to 100. They had 149 faults, 126 jobs, 130,881 blocks and 16 SQL answers, and the four promises held.
One check failed: a client waited 2.1 s for a hung agent's successor. The ledger from 32c34be again opened whole.

## Tests that were changed since b54f342a

| Change | Verdict |
|---|---|
| `ForesightTest` allowed 30 s where it had allowed 2, and no longer wanted the expected end within its range | **Weaker.** It now allows 5 s of 2,900, since the forecast is sampled, and has both checks of the range |
| `ReplicaTest` outlasts a change of leader | As strict about what is committed. It no longer fails when a starved leader steps down, which is right |
| `HadoopIT` shows by a fetch's times that a kill struck it, since reducers no longer log a cut | As strict: it names one fault, where any used to do |
| `DoctorTest` no longer wants `readHostLocalDisk=false` or Hadoop's fetch retry | Right: this audit ran without either |
| `ReadAheadTest` needs 66 million blocks, not 6 million, to turn reading ahead off | Right: the limit rose, and the old size has a test of its own |
| `KernelQueueTest` expects a long block's lead at 32 to 48 MB, and its release after one run | Right: the design changed, and the bounds are as tight |
| `ControllerTest` and the protocol simulation follow several reports in flight; `HeartbeatWatchTest`, `HttpProxyTest`, `SimulationTest` | As strict, or stricter |

## Not covered

- Power loss, clock drift, five replicas, more than nine hosts, and real switches.
- systemd, and so the changelog's commands for its unit. Hadoop or Spark on YARN outside the lab, and an upgrade under MapReduce.
- A supervisor's restart under MapReduce, and an agent's death with Spark's one unrepeated call open. The manual says that both can rerun maps. No run met
  the second, and three upgrades are too few to show that the old supervisor's closed port is harmless.
- Memory limits of a control group, and hosts that are short of memory one by one. `scarce` squeezes all four together.
- No counter says which streams took the short path. `cached` only sets up its conditions.
- Holds of a minute and their deadlines, frozen readers, wrong certificates and bad frames.
