# Each byte once

## The questions for separate machines

One machine cannot give each worker a small page cache of its own, under the kernel's own reclaim, nor a disk that is capped in operations. These depend on both:

1. **Is the hook slower than the proxy?** `join-aggregate-sort` took 49.9 s against 41.4, in one run each.
2. **Who reads the bytes that are read twice**, with blocks of 11 kB, and does making the agent's pages active end that?
3. **What does the agent's own memory cost Spark's default writer**, whose limit on dirty pages follows the host's spare memory?

The first two need a master and six workers each, since with five or fewer every reducer prefers some host. The third needs a master and one worker.

After the changes below, one more: **does the finished build meet its targets on every work**, in three runs in turn with direct Spark and the proxy? That is three hours of one such rig.
Four rigs, each with its own works, take the same machine time and end within the hour.
