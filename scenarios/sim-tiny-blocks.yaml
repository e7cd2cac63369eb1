# Hosts of 12 disks, and blocks of 10 to 100 kB. Each job's comment is its mean block.
name: sim-tiny-blocks
cluster: {racks: 2, hosts_per_rack: 6, disks_per_host: 12, nic: 25Gbit/s, map_slots: 32, reduce_slots: 32}
jobs:
  - {name: fine, maps: 1000, reducers: 1000, shuffle: 10GB, map_time: 2s, reduce_time: 1s}  # 10 kB
  - {name: skewed, maps: 900, reducers: 600, shuffle: 16GB, map_time: 2s, reduce_time: 1s, submit: 3s, partition_skew: 0.5}  # 30 kB
  - {name: etl, count: 3, every: 5s, maps: 600, reducers: 400, shuffle: 24GB, map_time: 2s, reduce_time: 1s, map_skew: 0.2}  # 100 kB
  - {name: report, maps: 500, reducers: 400, shuffle: 10GB, map_time: 2s, reduce_time: 1s, after: [fine, skewed]}  # 50 kB
