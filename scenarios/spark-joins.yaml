# Skewed joins whose partitions adaptive execution splits and coalesces, then a grouping whose hot partition stays whole.
#   ./foreflow demo scenarios/spark-joins.yaml --policy foreflow
name: spark-joins
seed: 41
scale: 48
cluster: {racks: 2, hosts_per_rack: 3, spines: 2, disks_per_host: 2, reduce_slots: 3}
jobs:
  - {name: join-of-large-parts, maps: 96, reducers: 16, shuffle: 12GB, partition_skew: 2}
  - {name: join-of-many-parts, maps: 24, reducers: 200, shuffle: 5GB, partition_skew: 1.2, after: [join-of-large-parts]}
  - {name: hot-group, maps: 36, reducers: 20, shuffle: 3GB, partition_skew: 1.2, after: [join-of-many-parts]}
