name: small
seed: 1
scale: 16
cluster: {racks: 2, hosts_per_rack: 3, spines: 2}
jobs:
  - {name: job0, maps: 237, reducers: 138, shuffle: 5725MB, submit: 2.4s, map_time: 1s, reduce_time: 1s, partition_skew: 0.4, map_skew: 0.2}
  - {name: job1, maps: 319, reducers: 149, shuffle: 8349MB, submit: 1.9s, map_time: 1s, reduce_time: 1s, partition_skew: 0.4, map_skew: 0.2}
  - {name: job3, maps: 275, reducers: 195, shuffle: 7363MB, submit: 0.6s, map_time: 1s, reduce_time: 1s, partition_skew: 0.4, map_skew: 0.2}
