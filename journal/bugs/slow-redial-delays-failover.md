# A failover just after a cut waited for agents to dial again

**Found by** the test of the core, model-run, as a lead. It was then shown on real programs.

**How it showed.** Four agents were cut off from both followers for 6 to 15 s, and the leader was killed 0.1 s after the cut ended. The last agent had a lease after 0.8 to 1.5 s, over the promised second in three of four trials.

**Cause.** A dial that got no answer took 1 s, and a pause of up to 0.8 s followed it.

**Fix.** Receivers, relays and replicas give up such a dial after 0.5 s. A receiver pauses only after other failures, such as a refusal.
The same trials then took 0.6 to 0.8 s, and as long through a relay. The machine was crowded throughout.

One cut of 1.8 s still took 1.7 s. After a cut of about that length, `ss` showed a connection that TCP would not try again for 1.6 s. Two missed answers replace a connection sooner than that,
but the new leader's unasked `Standing` counted as an answer. It no longer does. That cause is inferred: six more short cuts did not repeat the delay.

A relay's trunk can wait for TCP in the same way, until it is replaced after 3 s of silence. Three short cuts through a relay delayed no failover, and that limit is as it was.

**Cost.** A controller that drops packets is dialled twice a second, where it was every 1.6 s. A receiver's way to it must take under 0.5 s there and back, and a lease needs under 0.16 s.
A replica waits as long as `election_timeout`, from 0.5 s up to the 1 s that it had. A slow controller is not affected: its kernel answers the dial, and this limit ends there.

With 2,400 agents behind relays, small storms and one follower cut off for 12 s, that follower was dialled 2,560 times a second, against 1,110 before. Neither run had an election or lost a fetch,
and within 10 s of the cut's end both were back to 124 connections. They had 602 and 1,503 lapses on a crowded machine, one run each. With TLS and no relays, that many agents did not all get a lease there in 180 s;
that run had a cut too, and none to compare it with. A distant controller was not played, since the kernel could not delay packets.

**Test.** `RedialTest`, `PeerLinkTest`, and `ReceiverTest.newsOfAnElectionIsNoAnswer`. A relay's shorter wait has no test of its own.
