# The map stage on a real kernel

With all of Spark's defaults, Foreflow gained nothing on [the benchmark](../lab/real-kernel/README.md): the SQL join took 629 s against
direct Spark's 508, and the skewed join 455 against 486. With `spark.shuffle.sort.bypassMergeThreshold=0` the same jobs took 54 and 43 s.
Maps that spill lost 13 to 30 s to the kernel's short reads.
