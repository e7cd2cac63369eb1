# The last limit on a hold

**Problem.** One random night in 13,000 held a fetch for over a minute at a disk that could have served it. In seed 810000009681 a disk is asked for 130 s of work at once. After 100 s the agent
let the rest go together, the disk collapsed, and fetches that came later waited up to 100 s behind it.

**Cause.** The limit was set below Spark's timeout of 120 s when a held connection heard nothing. The hook now keeps it alive, so letting go protects nothing: it makes each block come
later, and a block that is being sent does count against the timeout.

**Decision.** While a disk is giving bytes, the scheduler vouches for its held fetches for 10 s at a time, up to 15 minutes. A scheduler that has hung, or a disk that has, vouches for nothing, and
the limit of 100 s then stands. A fetch that a bug starves at a working disk can now wait longer, which the audit of holds is there to find.

These are 173 random nights without faults, each with one more map of 16 to 40 GB:

| Design | Spark nights that fail the audit | Makespan over the bound, geometric mean |
|---|---|---|
| Before | 3 | 1.233 |
| Every fetch that is let go gets a window of 3 MB, even beyond the agent's memory | 1 | 1.230 |
| **The scheduler vouches** | 0 | 1.175 |

**Hadoop keeps its 170 s.** Its sign of life is one byte of a header of 41, every 4 s. Spacing the bytes out would allow any hold under the default timeout of 180 s, but would time out a job that
has set a shorter one, which no server can see. Any byte of a released reply does keep it alive, so letting go is safe there, and only slow. Seed 641177411905 asks one disk for 26 GB at once, which is 173 s at its best rate, so
no order avoids that limit. A set `streams_per_disk` keeps the 100 s too, since slow readers can keep its places.
