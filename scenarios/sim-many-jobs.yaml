# 3,010 jobs in two minutes on hosts of 12 disks. Each job's comment is its mean block.
name: sim-many-jobs
cluster: {racks: 2, hosts_per_rack: 6, disks_per_host: 12, nic: 25Gbit/s, map_slots: 64, reduce_slots: 64}
jobs:
  - {name: lookup, count: 2400, every: 50ms, maps: 12, reducers: 4, shuffle: 1MB, map_time: 300ms, reduce_time: 100ms}  # 21 kB
  - {name: query, count: 600, every: 200ms, maps: 60, reducers: 30, shuffle: 120MB, map_time: 500ms, reduce_time: 300ms, partition_skew: 0.5}  # 67 kB
  - {name: etl, count: 10, every: 12s, maps: 400, reducers: 200, shuffle: 8GB, map_time: 2s, reduce_time: 1s, partition_skew: 0.2}  # 100 kB
