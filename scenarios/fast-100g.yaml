# Flash disks, fast NICs and few large blocks, so that a handful of flows share each uplink.
name: fast-100g
seed: 1
cluster: {racks: 4, hosts_per_rack: 8, spines: 8, nic: 100Gbit/s, oversubscription: 1, reduce_slots: 1, disks_per_host: 2, disk: {rate: 13GB/s, knee: 64, collapsed: 12GB/s, seek: 0.05ms}}
framework: {parallel_fetches: 1}
jobs:
  - {name: job0, maps: 23, reducers: 16, shuffle: 824660MB, submit: 3.6s, map_time: 2s, reduce_time: 500ms, partition_skew: 0.3, map_skew: 0.2}
  - {name: job1, maps: 32, reducers: 16, shuffle: 914093MB, submit: 4.3s, map_time: 2s, reduce_time: 500ms, partition_skew: 0.3, map_skew: 0.2}
  - {name: job2, maps: 20, reducers: 18, shuffle: 796011MB, submit: 4.2s, map_time: 2s, reduce_time: 500ms, partition_skew: 0.1, map_skew: 0.2}
  - {name: job3, maps: 32, reducers: 17, shuffle: 1132206MB, submit: 2.8s, map_time: 2s, reduce_time: 500ms, partition_skew: 0.3, map_skew: 0.4}
  - {name: job4, maps: 25, reducers: 29, shuffle: 1028464MB, submit: 7.9s, map_time: 2s, reduce_time: 500ms, partition_skew: 0.1, map_skew: 0}
  - {name: job5, maps: 16, reducers: 19, shuffle: 316948MB, submit: 5.8s, map_time: 2s, reduce_time: 500ms, partition_skew: 0.3, map_skew: 0}
  - {name: job6, maps: 20, reducers: 19, shuffle: 1138562MB, submit: 8.3s, map_time: 2s, reduce_time: 500ms, partition_skew: 0.5, map_skew: 0.2}
  - {name: job7, maps: 24, reducers: 16, shuffle: 653061MB, submit: 2.9s, map_time: 2s, reduce_time: 500ms, partition_skew: 0.1, map_skew: 0, after: [job0]}
