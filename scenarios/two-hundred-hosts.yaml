# A night of 4 TB on 200 hosts, which is enough for relays, sized for 'foreflow scatter' on small machines. A switch's
# machine is limited by packets, of which each slice of a disk makes one, so the scale is high and the blocks are large.
name: two-hundred-hosts
seed: 1
scale: 4096
cluster: {racks: 10, hosts_per_rack: 20}
jobs:
  - {name: sessions, count: 3, every: 3s, maps: 200, reducers: 80, shuffle: 600GB, map_time: 2s, reduce_time: 1s, partition_skew: 0.3, map_skew: 0.2}
  - {name: joins, count: 6, submit: 1s, every: 2s, maps: 120, reducers: 50, shuffle: 200GB, map_time: 2s, reduce_time: 1s, partition_skew: 0.3, map_skew: 0.2}
  - {name: exports, count: 4, submit: 2s, every: 2s, maps: 100, reducers: 40, shuffle: 120GB, map_time: 2s, reduce_time: 1s, map_racks: [5, 6, 7, 8, 9]}
  - {name: reports, count: 20, every: 3s, maps: 40, reducers: 20, shuffle: 20GB, map_time: 2s, reduce_time: 1s, partition_skew: 0.5}
  - {name: totals, after: [joins], maps: 100, reducers: 40, shuffle: 120GB, map_time: 2s, reduce_time: 1s}
