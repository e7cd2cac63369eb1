# Whole hosts of 12 disks, which the shuffles share with scans, spills and writes. Each job's comment is its mean block.
name: sim-tables
cluster:
  racks: 2
  hosts_per_rack: 3
  disks_per_host: 12
  nic: 25Gbit/s
  agent_memory: 2500MB
  linux: {memory: 4GB, read_ahead: 1MiB}
framework: {fetcher: spark-sql}
jobs:
  - {name: clean, maps: 1000, reducers: 500, scan: 60GB, shuffle: 50GB, output: 20GB, map_time: 1s, reduce_time: 1s, executors: {application: etl, slots: 16}}  # 100 kB
  - {name: join, maps: 900, reducers: 700, scan: 40GB, shuffle: 25GB, spill: 15GB, output: 2GB, map_time: 1s, reduce_time: 1s, partition_skew: 0.4, executors: {application: ads, slots: 12}}  # 40 kB
  - {name: count, maps: 600, reducers: 800, scan: 20GB, shuffle: 5GB, map_time: 1s, reduce_time: 200ms, after: [clean], executors: {application: etl, slots: 16}}  # 10 kB
  - {name: lookup, count: 1000, every: 100ms, maps: 6, reducers: 2, scan: 12MB, shuffle: 200kB, map_time: 100ms, reduce_time: 50ms, executors: {application: analysts, slots: 12}}  # 17 kB
