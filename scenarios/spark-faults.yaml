# Real Spark, with its default retries, while Foreflow's nodes fail at the peak of its shuffles:
#   ./foreflow demo scenarios/spark-faults.yaml --policy foreflow
name: spark-faults
scale: 48
cluster: {racks: 2, hosts_per_rack: 4, spines: 2, disks_per_host: 1, reduce_slots: 4}
jobs:
  - {name: sort, maps: 32, reducers: 48, shuffle: 16GB}
  - {name: skewed-join, maps: 16, reducers: 24, shuffle: 6GB, partition_skew: 1}
  - {name: group, maps: 16, reducers: 32, shuffle: 6GB, partition_skew: 0.3}
events:
  - {at: 5s, for: 1s, kill: rack0/host1/agent}
  - {at: 8s, for: 4s, kill: leader}
  - {at: 11s, for: 4s, kill: spine0}
  - {at: 16s, for: 20s, pause: rack1/host2/agent}
