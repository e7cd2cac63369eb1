# Placement in a storm is hardly better than hashing

**Found by** a model that compared `bench storm` across releases.

**How it showed.** With 400,000 fetches on 2,400 hosts, the busiest link had 1.036 times the least possible load, and 1.040 with hashing. Commit 94778937 gave 1.006 to 1.014.

**Cause.** Transfers are dealt to spines by count, whatever their size.

**Fix.** None yet. It is a [known issue](../../docs/known-issues.md).

**Test.** None yet.
