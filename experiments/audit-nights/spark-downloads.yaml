name: spark-downloads
seed: 5202
scale: 64
cluster: {racks: 2, hosts_per_rack: 2, spines: 2, disks_per_host: 1, reduce_slots: 4, agent_memory: 100MB}
jobs:
  - {name: sort, maps: 16, reducers: 32, shuffle: 8GB}
  - {name: skewed-join, maps: 12, reducers: 40, shuffle: 4GB, partition_skew: 1.4}
  - {name: skewed-group, maps: 12, reducers: 20, shuffle: 4GB, partition_skew: 1}
  - {name: cancelled, maps: 8, reducers: 16, shuffle: 1GB}
events:
  - {at: 5s, for: 2s, mute: leader}
  - {at: 6s, for: 2s, kill: spine1}
  - {at: 8s, kill: rack0/host0/agent}
  - {at: 11s, for: 1s, wipe: leader}
  - {at: 12s, for: 2s, pause: leaf0}
  - {at: 16s, for: 3s, isolate: rack1/host1/agent}
  - {at: 19s, for: 3s, pause: controllers}
  - {at: 21s, for: 4s, pause: rack1/host0/agent}
  - {at: 25s, for: 1s, kill: leaf1}
  - {at: 27s, for: 1s, kill: controllers}
