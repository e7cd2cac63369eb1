name: hadoop-kept-connections
seed: 5203
scale: 96
cluster: {racks: 2, hosts_per_rack: 2, spines: 2, disks_per_host: 2, reduce_slots: 4}
jobs:
  - {name: sort, maps: 24, reducers: 12, shuffle: 48GB, partition_skew: 0.7}
events:
  - {at: 34s, kill: rack0/host0/agent}
  - {at: 36s, for: 1s, wipe: leader}
  - {at: 39s, for: 3s, kill: spine1}
  - {at: 43s, kill: rack1/host1/agent}
  - {at: 46s, for: 3s, deafen: leader}
  - {at: 52s, kill: rack0/host0/agent}
  - {at: 55s, for: 2s, kill: leaf0}
  - {at: 58s, for: 3s, pause: controllers}
  - {at: 62s, for: 5s, pause: rack1/host1/agent}
  - {at: 68s, for: 3s, isolate: rack0/host1/agent}
