name: deaf-and-gone
seed: 5205
scale: 256
cluster: {racks: 3, hosts_per_rack: 2, spines: 2, disks_per_host: 2, agent_memory: 60MB}
framework: {slowstart: 0.7, parallel_fetches: 6}
jobs:
  - {name: steady, count: 18, every: 3500ms, maps: 14, reducers: 18, shuffle: 2500MB, map_time: 600ms, reduce_time: 100ms, partition_skew: 1.1, map_skew: 0.9}
  - {name: crumbs, count: 6, every: 10s, submit: 1s, maps: 20, reducers: 60, shuffle: 150MB, map_time: 300ms, reduce_time: 50ms, partition_skew: 1.4}
events:
  - {at: 3s, for: 6s, pause: rack2/host1}
  - {at: 4s, for: 3s, deafen: leader}
  - {at: 11s, for: 3s, isolate: rack0/host0}
  - {at: 11.5s, for: 2s, deafen: leader}
  - {at: 17s, for: 500ms, wipe: follower}
  - {at: 18s, for: 2s, mute: spine0}
  - {at: 24s, for: 500ms, wipe: leader}
  - {at: 24.1s, for: 1s, kill: leaf2}
  - {at: 30s, for: 520ms, pause: leader}
  - {at: 32s, for: 500ms, mute: controllers}
  - {at: 34s, for: 2s, kill: rack1/host0}
  - {at: 35s, for: 300ms, tear: leader}
  - {at: 41s, for: 2s, fill: leader}
  - {at: 42s, for: 3s, pause: rack0/host1/agent}
  - {at: 48s, for: 2s, deafen: controllers}
  - {at: 55s, for: 1s, wipe: controller0}
  - {at: 55s, for: 1s, wipe: controller1}
