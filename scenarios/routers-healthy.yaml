# Eight hosts whose uplinks set the pace. For `--fabric kernel`.
name: routers-healthy
seed: 1
scale: 64
cluster: {racks: 4, hosts_per_rack: 2, oversubscription: 3, disks_per_host: 2, reduce_slots: 4,
  disk: {rate: 2GB/s, collapsed: 2GB/s, seek: 0.05ms}}
jobs:
  - {name: sort, maps: 32, reducers: 32, shuffle: 48GB, map_time: 1s, reduce_time: 200ms}
  - {name: group, maps: 24, reducers: 16, shuffle: 16GB, map_time: 1s, reduce_time: 200ms, submit: 4s, partition_skew: 0.3}
