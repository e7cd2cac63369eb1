# A deleted shuffle takes a controller past 1 GB

**Found by** a model that tested the core.

**How it shows.** With 100 agents and 12 million transfers, a controller took 1.2 to 1.4 GB once the shuffle was deleted, in three runs of three. Without the deletion it took 1.0.

**Cause.** Not known.

**Fix and test.** None has been tried. It is a [known issue](../../docs/known-issues.md).
