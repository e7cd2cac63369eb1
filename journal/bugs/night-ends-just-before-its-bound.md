# A simulated night ended 3 ms before its bound

**Found by** the long test of random nights, model-run.

**How it showed.** Seed 641177411411, one of 2,000 new nights, took 2.3635 s against a bound of 2.3667 s. It has one job, with 367 maps and one reducer.
Three more of 15,220 nights did the same.

**Cause.** The bound was right. A simulated link may run ahead of its rate by a few times `--tolerance`, and pays that back by slowing its flows
afterwards. If its last flow ended first, it never paid. With a tolerance of 1 µs the night took 2.3670 s, and `stock` beat the bound too.

**Fix.** A job's last reducer waits until every idle link could have carried its surplus. Of 3,000 small nights that were drawn to be limited by links,
222 beat their bound before, and none afterwards. A night of several zones is unchanged, since no thread there may look at every link.

**Cost.** Nothing in the product. Under `local` and `foreflow`, `lab-night`, `lab-degraded`, `flash`, `tiny-jobs` and `sim-240` kept their makespan
and mean job time to the millisecond.

**Test.** `RandomNightsTest.aNightThatALinkHoldsToItsBoundKeepsEveryPromise`, with those four seeds.
A second, model-run reading found it as strict as the expected failure that it replaces.
