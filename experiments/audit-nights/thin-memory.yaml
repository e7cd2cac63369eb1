name: thin-memory
seed: 5204
scale: 256
cluster: {racks: 3, hosts_per_rack: 2, spines: 3, disks_per_host: 2, agent_memory: 40MB, rule_capacity: 3}
framework: {slowstart: 0.3, parallel_fetches: 10}
jobs:
  - {name: neighbours, count: 12, every: 5s, maps: 12, reducers: 24, shuffle: 3GB, map_time: 1s, reduce_time: 200ms, partition_skew: 0.7, map_skew: 0.6}
  - {name: lopsided, count: 5, every: 12s, submit: 2s, maps: 9, reducers: 7, shuffle: 2GB, map_time: 700ms, reduce_time: 100ms, partition_skew: 1.7, map_skew: 1}
  - {name: crumbs, count: 6, every: 10s, submit: 1s, maps: 30, reducers: 50, shuffle: 200MB, map_time: 300ms, reduce_time: 50ms, partition_skew: 1.2}
