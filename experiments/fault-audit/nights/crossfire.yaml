# Relays, leaders and agents fail together, while blocks of 60 kB, 3 MB and 60 MB share the disks and too little memory.
name: crossfire
seed: 8101
scale: 256
cluster: {racks: 2, hosts_per_rack: 3, spines: 2, disks_per_host: 2, agent_memory: 200MB, rule_capacity: 6}
framework: {slowstart: 0.5, parallel_fetches: 7}
jobs:
  - {name: grit, count: 8, every: 8s, maps: 40, reducers: 60, shuffle: 150MB, map_time: 300ms, reduce_time: 50ms, partition_skew: 0.9}
  - {name: gravel, count: 8, every: 8s, submit: 1s, maps: 24, reducers: 36, shuffle: 2600MB, map_time: 600ms, reduce_time: 100ms, map_skew: 0.7}
  - {name: rocks, count: 6, every: 11s, submit: 3s, maps: 10, reducers: 7, shuffle: 4GB, map_time: 1s, reduce_time: 100ms, partition_skew: 1.3}
  - {name: last, after: [rocks], maps: 12, reducers: 12, shuffle: 2GB, map_time: 500ms, reduce_time: 100ms}
events:
  - {at: 3s, for: 4s, pause: rack0/host0/relay}
  - {at: 3.1s, for: 1s, kill: leader}
  - {at: 9s, for: 3s, mute: rack1/host0/relay}
  - {at: 9.5s, for: 190ms, pause: leader}
  - {at: 14s, for: 3s, deafen: rack0/host1/relay}
  - {at: 14s, for: 2s, kill: rack0/host0/relay}
  - {at: 15s, kill: rack0/host2/agent}
  - {at: 20s, for: 4s, pause: rack1/host1}
  - {at: 20.2s, for: 500ms, wipe: leader}
  - {at: 29s, for: 2s, deafen: leader}
  - {at: 29.1s, for: 1s, kill: spine0}
  - {at: 34s, for: 140ms, pause: rack0/host0/relay}
  - {at: 34s, for: 140ms, pause: rack0/host1/relay}
  - {at: 36s, for: 2s, isolate: leader}
  - {at: 36.2s, for: 2s, kill: rack1/host0}
  - {at: 43s, for: 3s, pause: rack0/host1/agent}
  - {at: 44s, for: 400ms, rewind: leader}
  - {at: 46s, for: 6s, disk: rack0/host2/disk0, capacity: 10%}
  - {at: 52s, for: 3s, pause: controllers}
  - {at: 53s, for: 1s, kill: leaf0}
  - {at: 59s, for: 500ms, kill: controllers}
  - {at: 60s, kill: rack1/host2/agent}
