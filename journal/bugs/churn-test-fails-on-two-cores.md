# `./test` failed on two cores, because leases lapsed in the churn test

**Found by** a model that ran `./test` on two cores without root.

**How it showed.** Each host lapsed about four times. Alone on two cores, the test failed five runs of five, with fewer lapses.

**Cause.** Three controllers and 110 hosts shared the unit tests' JVM, which has G1 and only the quick compiler. A controller ships with ZGC and both compilers.
Leases expired in the bursts of reports, and after collections of 40 ms. With under 16 cores, `./test` also ran `timed` tests beside another module's, here `RandomNightsTest`.

| Alone on two cores | Runs that passed |
|---|---|
| G1, quick compiler | 0 of 5 |
| ZGC, quick compiler | 0 of 3 |
| G1, both compilers | 2 of 4 |
| The same, aiming at pauses of 10 ms | 0 of 3 |
| All of `controller/jvm.options`, whose heap is sized for one controller, so that collections never rest | 8 of 11 |
| ZGC, both compilers | 13 of 14 |

A full CI run shared those cores during some runs of the last two rows.

**Two more causes.** We then ran the last row beside other work, and sampled each thread's running and waiting every 40 ms.

- The compilers took nearly a whole core throughout, so both cores were full. A renewal passes through several threads, and each waited up to 60 ms for its turn.
- With no soft limit, ZGC let the heap fill to 94% and then stalled threads for 400 ms. We saw that only in a JVM's second churn. A controller ships with a soft limit.

| On two cores of a busy machine | Runs that passed |
|---|---|
| The last row again | 7 of 12 |
| With the compilers at the lowest priority | 8 of 10 |
| After one unchecked churn, half of them at that priority | 5 of 6 |
| After one unchecked churn, with a soft limit | 19 of 19 |

In 18 of those last runs we sampled the least that any lease had left. It was 0 to 55 ms in the first churn, and 31 to 81 in the second.

**Fix.** The test is now `ChurnIT`, in a JVM of its own with ZGC, a soft limit and both compilers. With under four cores it plays one churn first, to compile the code. `./test` runs `timed` tests last and alone on any machine. The load and the assertions are as before.

**Cost.** With under four cores it takes 35 s longer, and only its `long` form checks a cold JVM.

**Test.** `ChurnIT` on two cores. It still needs them to itself.

## It failed again on a virtual machine of 32 cores

It failed 4 runs of 13, each a slow one. We suspected an untouched heap, the ordering thread's new deadline, and the machine.
So we logged each lapse's cause, both planning threads' lateness and every safepoint, and sampled each thread's running and waiting every 20 ms. Other work shared the cores.

| Suspect | In five bursts of lapses, from three failed runs |
|---|---|
| The ordering thread | It was never 20 ms late. The planning thread was once, as it waited for a core |
| Collections and safepoints | The longest near a lapse took 19 ms |
| An untouched heap | With the heap touched in advance, one run of two still failed |
| The table of file descriptors | Linux stops a thread that doubles it for up to 40 ms or so. No lapse came then |
| The machine | In all five, the threads that a renewal passes through were waiting for cores, up to 74 ms at a time |

A real-time thread on each core was also held up for 126 to 295 ms, seven times in seven minutes. No failure was caught on an idle machine whose processors were being stolen, so that steal does the same is inferred.

**The test was wrong.** A lease lasts 160 ms and is asked for every 50, so it must end when a renewal is held up for 110 ms. The test blamed the product whoever had held it up.

**Fix.** Its JVM now reads `controller/jvm.options`. `WithheldTime` records the most that was stolen from one core, the longest wait of one thread for a core, and freezes that another process saw too.
A lapse fails the test unless these took a quarter of that lapse and the lease before it. Waits do not count while the process itself fills its cores.
A lost session fails it too. But if the machine has ended leases so often that the leader must hand over, or has stalled for an election's timeout, the test ends as skipped. The load is as before, and nothing is tried twice.

In the last five rows a real-time program took about 5% of each core, and a stand-in for `/proc/stat` showed 5% of steal as well.

| One run each, on four cores | Lapses judged | Least share withheld | Result |
|---|---|---|---|
| A real-time program takes a quarter of each core, and all of them for 60 to 260 ms every 3 s | 576 | 65% | Passes |
| The test and its heartbeat are stopped 22 times, for 100 to 500 ms | 106 | 65% | Skipped, after a handover |
| No fault | 0 | | Passes |
| Planted: a shard sleeps for 170 ms, once | 1 | 16% | Fails |
| Planted: it spins for as long, at every tenth change of the roster | 383 | 22% | Fails |
| Planted: the JVM alone pauses for 200 ms, once | 1 | 22% | Fails |
| Planted: a shard drops sessions, once | 1 | | Fails |

**What failed first.** One form allowed no handover, and failed when it was stopped, and at a load of 325. The next summed the steal of all cores, so that 1% on 32 cores would have excused any lapse.
It also watched for freezes from a thread. A second reader planted collections of 185 to 353 ms, and it excused all 226 lapses.
That reader planted them again under the present form, which failed as it should, and saw `PromptnessIT` fail for a hook's lease of 260 ms. The rule on steal was only read, and `RelayTest` was not run.

**Cost.** A fault that strikes only while the machine is withholding cores is missed. On four cores the planted spin kept other threads waiting, and nearly all its lapses were excused.

**The same mistake elsewhere.** `RelayTest` forbade any lapse during a move to a relay, and failed beside the first real-time program. It now judges lapses in the same way, and fails if the move blocks for 170 ms.
`PromptnessIT` has 55 ms to spare in its 200, which now leave out stolen time and freezes. It had not been seen to fail. With a hook's lease of 230 ms it fails, also with that 5%.
The other `timed` tests that `./test` then ran passed beside the first program unchanged, once each.

## `./test` on two cores without root

At 0e028c79 it passed in one run of 93 minutes, on a loaded machine. At d772cccc one run passed as far as the middle of the command's tests. The rest passed in parts, each on two cores.
In one of those parts `ScatterIT` hung until its limit of ten minutes, on cores that other work shared. The far machine's replay host never joined its driver, and the cause was not found. It passed in the first run at that commit.
