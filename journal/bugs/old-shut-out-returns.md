# A machine that 0.3.0 had shut out returned under its earlier name

**Found by** a model that tested the fixes to joining.

**How it showed.** A renamed machine was shut out under 0.3.0. After the upgrade it got a lease under its first name.

**Cause.** [Other keys were barred](shut-out-host-returns-by-old-name.md) only at the shut-out, and 0.3.0 noted none.

**Fix.** The leader also bars a listed host that first proves a shut-out key later, if both entries have one address or its number is the lower. A copy of an image has its original's key too, but usually joins after it. An agent does not prove a key that its own copy of the roster has as shut out. It has served since then, so the operator meant only the other name. The leader's roster cannot tell those two cases apart.

**Cost.** A machine that was off while 0.3.0 shut out its passing name, and stays off until the upgrade or loses its copy, needs a new key. So does one that was off as long, and was made from the image of a shut-out host with a higher number.

**Open.** A machine that had moved, and whose earlier name has the higher number, still returns. And whoever holds a lost machine can hide the barred key, and [the address alone proves nothing](shut-out-locks-out-retired-neighbour.md). So the manual also says to shut out earlier names.

**Test.** `EarlierKeysTest.aShutOutThatKnewOfNoEarlierKeyEndsItUnlessItHasServedSince` and `aShutOutThatKnewOfNoEarlierKeyEndsItAtAnotherAddressUnlessItIsACopys`. `aShutOutThatKnewOfNoEarlierKeyEndsThatKeyIfTheMachineHasDeletedTheRevokedOne` is expected to fail.
