# Four hosts and three jobs: a first look that takes about a minute, even on two cores.
name: tiny
seed: 1
scale: 64
cluster: {racks: 2, hosts_per_rack: 2, spines: 2, disks_per_host: 2}
jobs:
  - {name: sort, maps: 16, reducers: 16, shuffle: 3GB, map_time: 1s, reduce_time: 200ms}
  - {name: join, maps: 12, reducers: 12, shuffle: 1500MB, submit: 0.5s, map_time: 1s, reduce_time: 200ms, partition_skew: 0.7}
  - {name: summary, maps: 4, reducers: 2, shuffle: 100MB, after: [join], map_time: 500ms, reduce_time: 200ms}
