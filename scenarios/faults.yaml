# Every kind of fault once, on four hosts under steady load. Takes about a minute and a half.
name: faults
seed: 1
scale: 128
cluster: {racks: 2, hosts_per_rack: 2, spines: 2, disks_per_host: 2}
jobs:
  - {name: sort, count: 14, every: 5s, maps: 16, reducers: 8, shuffle: 3GB, map_time: 1s, reduce_time: 200ms, partition_skew: 0.5}
events:
  # The agent that announced stays silent across a failover, so that announcing again cannot hide a loss.
  - {at: 3s, for: 4s, pause: rack0/host0}
  - {at: 3.5s, for: 1s, kill: leader}
  - {at: 9s, for: 1s, wipe: follower}
  - {at: 10s, for: 2s, kill: spine1}
  - {at: 15s, for: 2s, pause: leader}
  - {at: 19s, for: 1s, rewind: follower}
  - {at: 21s, for: 1s, kill: rack1/host0/agent}
  - {at: 25s, for: 2s, isolate: controllers}
  - {at: 29s, for: 2s, mute: leader}
  - {at: 33s, for: 2s, deafen: leader}
  - {at: 34s, for: 2s, pause: leaf1}
  - {at: 37s, for: 2s, slow: leader}
  - {at: 41s, for: 2s, fill: leader}
  - {at: 43s, for: 2s, kill: rack1/host1}
  - {at: 49s, for: 1s, tear: leader}
  - {at: 53s, for: 3s, pause: rack0/host1/agent}
  - {at: 56s, for: 1s, kill: controllers}
  - {at: 60s, for: 2s, isolate: spine0}
  - {at: 63s, for: 2s, link: rack0/spine1, capacity: 0%}
  - {at: 64s, for: 3s, disk: rack0/host0/disk1, capacity: 30%}
