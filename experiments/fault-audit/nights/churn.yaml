# Steady, mixed load for random faults. Its one event makes the racks use relays, which random faults then strike too.
name: churn
seed: 8102
scale: 256
cluster: {racks: 2, hosts_per_rack: 3, spines: 3, disks_per_host: 2, agent_memory: 400MB}
framework: {slowstart: 0.8}
jobs:
  - {name: small, count: 20, every: 7s, maps: 36, reducers: 48, shuffle: 500MB, map_time: 400ms, reduce_time: 50ms, partition_skew: 0.7, map_skew: 0.4}
  - {name: middle, count: 14, every: 10s, submit: 2s, maps: 18, reducers: 30, shuffle: 3GB, map_time: 800ms, reduce_time: 200ms, partition_skew: 0.4}
  - {name: large, count: 10, every: 14s, submit: 4s, maps: 8, reducers: 6, shuffle: 3GB, map_time: 1s, reduce_time: 200ms, partition_skew: 1.1}
events:
  - {at: 2s, for: 1s, kill: rack0/host0/relay}
