# A lost address or a missing rack table renumbered a host

**Found by** a model that tested the core.

**How it showed.** A host whose name maps to loopback was without its address for 8 s, or its agent started while Hadoop's rack table was away. It moved to `/default-rack` and back, and its agent restarted twice, which cancels its transfers.

**Cause.** With no route, `Whereabouts` went on as if the controller were on this machine, and took loopback or any other card's address. It also took a table that gave no answer for the answer `/default-rack`.

**Fix.** Only a host that knows of no other machine guesses its address. With no answer about its rack, a host stays where it is listed, and goes on asking.
A model that tested this fix showed the same with a second card that has the default route. Claiming only a place that was found both before and after a leader's answer was not enough: a third model lost the address six times, 2.5 s apart.
So each look notes the addresses from which the host reaches the controllers. A place is claimed once two looks running have found it, and only if the answered connection's address is among the last look's. Comparing the place itself with that address would fail a host that reaches its controllers by another card.

**Cost.** A true move is listed a question or two later. A host whose rack is no longer named anywhere keeps it, until its address changes or it is given `/default-rack`.

**Limit.** If the controllers go on answering, as by another card, a host that lacks its address for two looks is taken to have moved.

**Test.** `WhereaboutsTest`.
