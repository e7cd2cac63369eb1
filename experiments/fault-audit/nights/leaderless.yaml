# The controllers go for good while the cache is full and fetches are held by their plan. Then hosts fail too.
name: leaderless
seed: 8103
scale: 256
cluster: {racks: 2, hosts_per_rack: 3, spines: 2, disks_per_host: 1, agent_memory: 150MB}
jobs:
  - {name: wide, count: 2, every: 2s, maps: 48, reducers: 120, shuffle: 5GB, map_time: 300ms, reduce_time: 50ms, partition_skew: 0.6}
  - {name: heavy, count: 2, every: 3s, maps: 12, reducers: 12, shuffle: 6GB, map_time: 500ms, reduce_time: 100ms, partition_skew: 1}
  - {name: short, count: 10, every: 4s, maps: 6, reducers: 6, shuffle: 200MB, map_time: 200ms, reduce_time: 50ms}
events:
  - {at: 5s, for: 2s, mute: leader}
  - {at: 11s, pause: controllers}
  - {at: 14s, for: 8s, pause: rack0/host1}
  - {at: 18s, kill: rack1/host0/agent}
  - {at: 27s, for: 2s, kill: rack1/host2}
