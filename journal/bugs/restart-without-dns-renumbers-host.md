# A restart while the name server is away renumbers a host with two cards

**Found by** a model that tested joining. It is open.

**How it showed.** A host's name had the address of its data card, and it reached the controllers by another. Its agent restarted while the name server was away for 45 s. It was listed at the other card, in another rack, and moved back when the name resolved. Its agent restarted twice, which cancels its transfers.

**Cause.** While its name does not resolve, a host keeps its listed address only if this process has found that address before.

**What failed.** Starting with the listed address mends this case, but [hides a true move](failed-look-renumbers-host.md). A host whose name never resolves was given a new address and route, kept its old address, and was restarted. It was still listed at the old one after 60 s, and nothing would have moved it. Without the change it moved in 6 s. Each ran once, on real processes.

At a start the two hosts look alike. To tell them apart, a host must store whether its listed address came from its name. That is not built.

**Test.** `WhereaboutsTest.aRestartWhileItsNameDoesNotResolveLeavesAHostWhereItIsListed`, which is expected to fail.
