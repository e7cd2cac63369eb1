# A slow follower never caught up

**Found by** a model that read the code. The simulation of the protocol then showed it on three seeds of three.

**How it showed.** An emptied follower whose disk could keep up with the log stayed at entry 0, so the cluster had no replica to spare.

**Cause.** Each new snapshot of the leader's restarts the follower's fetch. One is due after 50,000 entries however large it is. The follower also synced each 1 MiB of a snapshot, but up to 4 MiB of the log at once.

**Fix.** While a follower is fetching, and for 100 election timeouts after, a snapshot is due only after twice the usual bytes, and not by the count. The follower syncs every 4 MiB.
Putting off only the count was tried first, and left two seeds behind. Putting off snapshots without a bound would fill the leader's heap and `quota`.

**Cost and limit.** The leader's log can reach twice its snapshot's size, or 128 MiB, where it reached 1.25 times. The library still forces a snapshot every 500,000 entries. A follower that fetches at under half the rate of the log still never catches up: the test's first form had one, with 100 ms for each sync, and is kept as an expected failure. With 25 ms it catches up on three seeds of three, and from 45 ms on one.

**Test.** `SlowFollowerTest`. The rarer syncs have no test of their own.
