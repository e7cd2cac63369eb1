# A night of 5 TB on 200 hosts, which is enough for relays, sized for 'foreflow scatter'.
name: two-hundred-hosts
seed: 1
scale: 256
cluster: {racks: 10, hosts_per_rack: 20}
jobs:
  - {name: sessions, count: 3, every: 3s, maps: 400, reducers: 160, shuffle: 750GB, map_time: 2s, reduce_time: 1s, partition_skew: 0.3, map_skew: 0.2}
  - {name: joins, count: 6, submit: 1s, every: 2s, maps: 200, reducers: 100, shuffle: 250GB, map_time: 2s, reduce_time: 1s, partition_skew: 0.5, map_skew: 0.2}
  - {name: exports, count: 4, submit: 2s, every: 2s, maps: 160, reducers: 80, shuffle: 150GB, map_time: 2s, reduce_time: 1s, map_racks: [5, 6, 7, 8, 9]}
  - {name: reports, count: 20, every: 3s, maps: 60, reducers: 30, shuffle: 25GB, map_time: 2s, reduce_time: 1s, partition_skew: 0.5}
  - {name: totals, after: [joins], maps: 160, reducers: 80, shuffle: 150GB, map_time: 2s, reduce_time: 1s}
