# A forgotten host was renumbered, and dropped its transfers

**Found by** the model that mended [the other agents' restarts](restore-restarts-every-agent.md).

**How it showed.** After the log was lost, a host that rejoined under another number restarted. It then did not put back the transfers that had no destination yet.

**Cause.** Hosts and racks were numbered in the order of their return. A new process announces no block of an old file, since a file does not show whether it has been read.

**Fix.** The first host to return [gives back the whole roster](../giving-back-the-roster.md), with its numbers. If a new host has taken a number first, the agent writes its unbound blocks to `handover.json` in its `state` before it exits.
The next process takes that file once, and announces those blocks as it finds their outputs.

Taking the number with no restart was rejected: every number that the agent holds, each destination too, may have changed its meaning. So was announcing all old files, which would fill the ledger with blocks that were read long ago.

**Cost.** See the decision. The restart waits for one more write.

**Test.** `LostRosterTest.aForgottenHostKeepsItsNumberAndItsRacksAndSoRunsOnWithItsTransfers`, `JoiningAgainIT.aHostWhoseNumberWasTakenAfterALossPutsItsTransfersBack` and `PredictionTest.aSuccessorAnnouncesJustTheBlocksThatHadNoDestination`.
