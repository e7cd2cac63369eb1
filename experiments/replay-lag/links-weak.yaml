# Nine hosts whose uplinks set the pace.
name: links-weak
seed: 1
scale: 64
cluster: {racks: 3, hosts_per_rack: 3, disks_per_host: 12, oversubscription: 3}
jobs:
  - {name: a, maps: 70, reducers: 30, shuffle: 60GB, map_time: 2s, reduce_time: 1s, partition_skew: 0.2, map_skew: 0.2}
  - {name: b, maps: 50, reducers: 24, shuffle: 35GB, submit: 2s, map_time: 2s, reduce_time: 1s, partition_skew: 0.5, map_skew: 0.2}
  - {name: c, maps: 40, reducers: 20, shuffle: 25GB, after: [b], map_time: 2s, reduce_time: 1s, partition_skew: 0.2}
  - {name: d, maps: 20, reducers: 9, shuffle: 4GB, submit: 3s, count: 8, every: 3s, map_time: 2s, reduce_time: 1s, partition_skew: 0.7}
events:
  - {at: 0s, link: rack0/spine1, capacity: 25%}
  - {at: 10s, for: 20s, link: rack2/spine0, background: 70%}
