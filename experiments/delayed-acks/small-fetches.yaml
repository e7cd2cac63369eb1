name: small-fetches
scale: 16
cluster: {racks: 2, hosts_per_rack: 2}
jobs:
  - {name: a, count: 2, maps: 300, reducers: 100, shuffle: 4500MB, map_time: 100ms, reduce_time: 100ms, partition_skew: 0.4, map_skew: 0.2}
