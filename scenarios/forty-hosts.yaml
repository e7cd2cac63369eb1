# A night of 1 TB on forty hosts, sized for 'foreflow scatter' with a machine for each host.
name: forty-hosts
seed: 1
scale: 128
cluster: {racks: 4, hosts_per_rack: 10}
jobs:
  - {name: sessions, count: 3, every: 3s, maps: 160, reducers: 80, shuffle: 150GB, map_time: 2s, reduce_time: 1s, partition_skew: 0.3, map_skew: 0.2}
  - {name: joins, count: 6, submit: 1s, every: 2s, maps: 80, reducers: 40, shuffle: 50GB, map_time: 2s, reduce_time: 1s, partition_skew: 0.7, map_skew: 0.2}
  - {name: exports, count: 4, submit: 2s, every: 2s, maps: 60, reducers: 30, shuffle: 30GB, map_time: 2s, reduce_time: 1s, map_racks: [2, 3]}
  - {name: reports, count: 20, every: 3s, maps: 30, reducers: 15, shuffle: 5GB, map_time: 2s, reduce_time: 1s, partition_skew: 0.5}
  - {name: totals, after: [joins], maps: 60, reducers: 30, shuffle: 30GB, map_time: 2s, reduce_time: 1s}
