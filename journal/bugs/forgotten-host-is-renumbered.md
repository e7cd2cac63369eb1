# A forgotten host was renumbered, and dropped its transfers

**Found by** the model that mended [the other agents' restarts](restore-restarts-every-agent.md).

**How it showed.** After the log was lost, a host that rejoined under another number restarted. It then did not put back the transfers that had no destination yet.

**Cause.** Hosts and racks were numbered in the order of their return.

**Fix.** The first host to return [gives back the whole roster](../giving-back-the-roster.md), with its numbers.

**Cost.** See the decision. A host whose number another has taken meanwhile still restarts.

**Test.** `LostRosterTest.aForgottenHostKeepsItsNumberAndItsRacksAndSoRunsOnWithItsTransfers`. `aForgottenHostWhoseNumberANewHostHasTakenRunsOnToo` is expected to fail.
