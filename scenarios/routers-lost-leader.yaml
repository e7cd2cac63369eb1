# routers-weak, while the leader is killed, paused and cut off. For `--fabric kernel`.
name: routers-lost-leader
seed: 1
scale: 64
cluster: {racks: 4, hosts_per_rack: 2, oversubscription: 3, disks_per_host: 2, reduce_slots: 4,
  disk: {rate: 2GB/s, collapsed: 2GB/s, seek: 0.05ms}}
jobs:
  - {name: sort, maps: 32, reducers: 32, shuffle: 48GB, map_time: 1s, reduce_time: 200ms}
  - {name: group, maps: 24, reducers: 16, shuffle: 16GB, map_time: 1s, reduce_time: 200ms, submit: 4s, partition_skew: 0.3}
events:
  - {at: 0s, link: rack0/spine0, capacity: 25%}
  - {at: 0s, link: rack1/spine1, capacity: 25%}
  - {at: 0s, link: rack2/spine2, capacity: 25%}
  - {at: 5s, for: 2s, kill: leader}
  - {at: 12s, for: 2s, pause: leader}
  - {at: 18s, for: 2s, isolate: leader}
