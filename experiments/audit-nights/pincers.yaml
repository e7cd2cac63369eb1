name: pincers
seed: 5301
scale: 256
cluster: {racks: 2, hosts_per_rack: 3, spines: 2, disks_per_host: 1, agent_memory: 120MB}
framework: {slowstart: 0.4, parallel_fetches: 8}
jobs:
  - {name: neighbours, count: 6, every: 7s, maps: 12, reducers: 24, shuffle: 3GB, map_time: 1s, reduce_time: 200ms, partition_skew: 0.5, map_skew: 0.6}
  - {name: lopsided, count: 4, every: 10s, submit: 2s, maps: 9, reducers: 7, shuffle: 3GB, map_time: 700ms, reduce_time: 100ms, partition_skew: 1.7, map_skew: 1}
  - {name: crumbs, count: 5, every: 9s, submit: 1s, maps: 30, reducers: 50, shuffle: 200MB, map_time: 300ms, reduce_time: 50ms, partition_skew: 1.2}
events:
  - {at: 2s, for: 170ms, pause: leader}
  - {at: 3.2s, for: 450ms, pause: leader}
  - {at: 5s, for: 2s, deafen: leader}
  - {at: 5.1s, for: 140ms, pause: rack0/host1}
  - {at: 9s, for: 2s, mute: leader}
  - {at: 9.05s, for: 1s, kill: spine1}
  - {at: 13s, for: 4s, pause: rack1/host2}
  - {at: 13.3s, for: 500ms, wipe: leader}
  - {at: 21s, for: 3s, pause: follower}
  - {at: 21.2s, for: 1s, isolate: leader}
  - {at: 22s, kill: rack0/host0/agent}
  - {at: 26s, for: 3s, slow: controllers}
  - {at: 27s, for: 1s, kill: leaf1}
  - {at: 31s, for: 300ms, rewind: leader}
  - {at: 31.1s, for: 2s, deafen: rack1/host0}
  - {at: 38s, for: 500ms, kill: controllers}
  - {at: 39s, for: 2s, kill: rack0/host2}
  - {at: 47s, for: 2s, isolate: controllers}
