# The closing check under faults

A model that wrote none of Foreflow recorded what MapReduce, Spark and HDFS clients sent and got back under faults, beside a twin with no Foreflow. [The rig](../experiments/fault-nights/README.md) has six hosts in three racks.

At 0e028c79, no job failed with Foreflow, every answer was right, and every acknowledged byte was read back.

## What it found

On crowded cores, waiting fetches once kept a lost leader's order for 218 ms.
