# The last limit on a hold

**Problem.** One random night in 13,000 held a fetch for over a minute at a disk that could have served it. In seed 810000009681 a disk is asked for 130 s of work at once. After 100 s the agent
let the rest go together, the disk collapsed, and fetches that came later waited up to 100 s behind it.

**Cause.** The limit was set below Spark's timeout of 120 s when a held connection heard nothing. The hook now keeps it alive, so letting go protects nothing: it makes each block come
later, and a block that is being sent does count against the timeout.

**Decision.** The limit stays at 100 s, and that night is still an expected failure. [One design](../experiments/last-limit/README.md) mended it: while a disk gives bytes, the scheduler
vouched for its held fetches, for up to 15 minutes. But that every hold ends by 100 s is a promise too, and we have not shown that no design can keep both.

These are 173 random nights without faults, each with one more map of 16 to 40 GB:

| Design | Spark nights that fail the audit | Makespan over the bound, geometric mean |
|---|---|---|
| **As it is** | 3 | 1.233 |
| Every fetch that is let go gets a window of 3 MB, even beyond the agent's memory | 1 | 1.230 |
| The scheduler vouches | 0 | 1.175 |

In the seed itself, windows of 3 MB still leave two holds of over a minute, where there were ten. Those of 6 and 12 MB leave nine and eight, probably because they evict each other.
Not tried: letting the queue go in order of size, or slowing the reducers that bring it.

**Hadoop keeps its 170 s.** Its sign of life is one byte of a header of 41, every 4 s. Spacing the bytes out would allow any hold under the default timeout of 180 s, but would time out a job that
has set a shorter one, which no server can see. Any byte of a released reply does keep it alive, so letting go is safe there, and only slow. Seed 641177411905 asks one disk for 26 GB at once, which is 173 s at its best rate, so
no order avoids that limit.

## What fresh seeds found

About 34,000 more nights without faults were audited, all while the scheduler vouched. The last 24,000 also listed every hold of over 53 s.

| Seed | Cause | Mend |
|---|---|---|
| 920000011153 | A stream is away from the gate while each block is sent. A block of 15 s began in such a moment, and the rest waited until 60.4 s | A huge block waits for an old stream |
| Five of Hadoop's, at 53 to 58 s | Streams became overdue at 50 s | At 46 s, as single fetches do. The longest was then 54.5 s |
| 920000019704 | A reply of 4.6 GB had one path of 21 MB/s, and reached the last limit | None: the audit had blamed the disk |
| 940000029249 | A short block waited 60.6 s behind one stream of 7 GB, with too little memory for a window | An overdue short block may be one stream more than the learnt limit |
| 940000038909 | With 9 MB, 12 disks a host and full uplinks, fetches wait by turns for their connections and their disks, for up to 100 s | Not mended. It is an expected failure |
