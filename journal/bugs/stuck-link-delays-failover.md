# A link that had lost large packets delayed a later failover

**Found by** the test of replication, model-run.

**How it showed.** For 30 s, packets over 1,500 bytes between two replicas were lost. The network was mended, and all three said that they were ready.
When the leader was then killed, placement resumed after 21 to 23 s, and after 49 s if the fault had lasted a minute. Nothing was lost.

**Cause.** `PeerLink` judged its connection only by what it read. The listener's small keepalives passed, while the link's own writes waited
in TCP's back-off, with votes behind them.

**Fix.** Each keepalive says how many bytes the listener has read. If that stands still for 2 s with bytes on their way, the caller warns, closes and dials again.
`TCP_USER_TIMEOUT` would do the same, but Java's own sockets lack it.

**Elsewhere.** From reading, the other connections do not have the mistake. Both ends of a relay's trunk send keepalives behind their data, and close after 3 s of silence.
An agent's probes queue behind its data too, and it dials again after two that go unanswered.

**Cost.** One new field in `Hello`, which older releases ignore. A link to an older replica is judged as before. A failover in the 2 s or so after a mending can still wait for the rest of them.

**Test.** `StuckLinkTest`, which was seen to fail without the fix. `ByteCountsTest` shows that an idle or slow link does not count as stuck.
