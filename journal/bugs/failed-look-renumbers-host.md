# A lost address or a missing rack table renumbered a host

**Found by** a model that tested the core.

**How it showed.** A host whose name maps to loopback was without its address for 8 s, or its agent started while Hadoop's rack table was away. It moved to `/default-rack` and back, and its agent restarted twice, which cancels its transfers.

**Cause.** With no route, `Whereabouts` went on as if the controller were on this machine, and took loopback or any other card's address. It also took a table that gave no answer for the answer `/default-rack`.

**Fix.** Only a host that knows of no other machine guesses its address. With no answer about its rack, a host stays where it is listed, and goes on asking.
Models that tested this fix showed the same on hosts with a second card. Looks went on during an outage, and each rule for telling the bad ones apart failed:

| Rule | What broke it |
|---|---|
| Found both before and after a leader's answer | The address was lost six times, 2.5 s apart |
| Found twice running, with the route of the last answer | One outage of 30 s, where the controllers are reached by a card that keeps its address, or by loopback. It also hid a true move while the old address stayed |
| With no answer for its name, a host keeps the last address that it found | That was the second card's, found in the outage |

So a host looks only just after a leader has answered. It claims a place that two looks running have found, with no failed question since the first began. If its name does not resolve, it keeps only an address at which it is listed.

**Cost.** A true move is listed a question or two later. A host whose rack is no longer named anywhere keeps it, until its address changes or it is given `/default-rack`.

**Limit.** If the controllers go on answering, as by another card, a host that lacks its address for two looks is taken to have moved.

**Test.** `WhereaboutsTest` and `JoiningTest.aHostDoesNotLookForItsPlaceWhileNoLeaderAnswers`.
