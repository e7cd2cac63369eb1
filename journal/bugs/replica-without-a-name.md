# A replica that never learnt its cluster's name

**Found by** `OperationsTest` on a busy machine, and by seed 664 of the protocol simulation once elections had become quicker.

**How it showed.** A replica had taken part, and was cut off in the moment before the first leader named the cluster. If it was then replaced, it ran on for good, unheard.
If instead all restarted and another had lost its disk, no leader was ever elected.

**Cause.** Replicas told each other apart by the name alone. The others would not dismiss one that had none, and it would believe a name only from a majority.

**Fix.** Generations are random too, so two replicas that know of the same claim belong together. Both checks now accept that.

**Cost.** A comparison of a few numbers for each message between replicas.

**Test.** Two of `ReplacingTest`, which both failed before.
