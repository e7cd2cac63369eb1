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

**Seen again** at 4d172135, on a virtual machine of 32 cores, in 3 runs of 9. Two of those ran beside other tests, on other cores. They took 44, 68 and 95 s, and those that passed took 35 to 41.
The cause was not found, and no earlier commit was run beside it. Unlike a shipped controller, the test's JVM does not touch its heap in advance. Leases now also end when the ordering thread is silent for 150 ms.
