# A clone of a machine's memory cancelled its original's transfers

**Found by** a model that tested joining. It was never released.

**How it showed.** A clone with its original's boot id and `state` joined under its own name. When the original was cut off, or the leader changed, its 100 acknowledged transfers were cancelled within 3 s.

**Cause.** To mend [a renamed host's double count](renamed-host-counts-twice.md), the leader took such a host for the next process of the same machine.

**Fix.** That rule is gone. A clone has whatever a killed agent leaves on its disk or in its kernel. Comparing addresses or cards fails where clones run in networks of their own and keep both. Noting that the two had sessions at once fails if the original is cut off first.

**Test.** `RenumberedHostTest.anOriginalThatIsCutOffKeepsItsTransfersThoughItsCloneHasJoined`.
