# Two recoveries from a copy that was ahead of the clock gave the same term

**Found by** a review of [the last fix](second-recover-reuses-epoch.md), model-run, and shown in a unit test only.

**How it showed.** A directory whose term is at or above the clock, as after two recoveries within a second, leaps by a million. For the next 11 days, any two recoveries
from the same copy then led the same term.

**Cause.** That leap did not depend on the time.

**Fix.** It also adds the clock's seconds modulo a million. The leap itself stays, since a clock that is behind the term may be wrong, and then says nothing of the terms
that the lost replicas used. Once in 11 days the later recovery gets the lower term, which [running nodes push up](k10-old-majority-unnoticed.md).

**Cost.** Such a recovery uses up to two million of the 2<sup>31</sup> terms, and not one million.

**Test.** `TermsTest.twoRecoveriesGetDifferentTermsEvenIfTheCopyIsAheadOfTheClock`.
