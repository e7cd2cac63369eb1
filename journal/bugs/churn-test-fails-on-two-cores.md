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

A full CI run shared those cores during some runs of the last two rows. In the last row's one failure nine leases lapsed at one moment, and its cause is not known.

**Fix.** The test is now `ChurnIT`, in a JVM of its own with the last row's options. `./test` runs `timed` tests last and alone on any machine. The load and the assertions are as before.

**Test.** `ChurnIT` on two cores. It still needs them to itself.
