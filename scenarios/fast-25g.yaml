# Flash disks, fast NICs and few large blocks, so that a handful of flows share each uplink.
name: fast-25g
seed: 1
cluster: {racks: 6, hosts_per_rack: 12, spines: 4, nic: 25Gbit/s, oversubscription: 3, reduce_slots: 2, disks_per_host: 2, disk: {rate: 4GB/s, knee: 64, collapsed: 3GB/s, seek: 0.05ms}}
framework: {parallel_fetches: 2}
jobs:
  - {name: job0, maps: 66, reducers: 61, shuffle: 2583830MB, submit: 8.5s, map_time: 2s, reduce_time: 500ms, partition_skew: 0.3, map_skew: 0}
  - {name: job1, maps: 52, reducers: 62, shuffle: 1812305MB, submit: 9.9s, map_time: 2s, reduce_time: 500ms, partition_skew: 0.3, map_skew: 0.2}
  - {name: job2, maps: 55, reducers: 41, shuffle: 623826MB, submit: 1.0s, map_time: 2s, reduce_time: 500ms, partition_skew: 0.1, map_skew: 0.2}
  - {name: job3, maps: 53, reducers: 34, shuffle: 1297025MB, submit: 2.1s, map_time: 2s, reduce_time: 500ms, partition_skew: 0.1, map_skew: 0}
  - {name: job4, maps: 58, reducers: 57, shuffle: 1837430MB, submit: 9.0s, map_time: 2s, reduce_time: 500ms, partition_skew: 0.1, map_skew: 0.2}
  - {name: job5, maps: 68, reducers: 46, shuffle: 1878209MB, submit: 4.1s, map_time: 2s, reduce_time: 500ms, partition_skew: 0.3, map_skew: 0.4, after: [job1]}
  - {name: job6, maps: 62, reducers: 30, shuffle: 1121482MB, submit: 4.4s, map_time: 2s, reduce_time: 500ms, partition_skew: 0.3, map_skew: 0}
  - {name: job7, maps: 67, reducers: 41, shuffle: 855254MB, submit: 1.3s, map_time: 2s, reduce_time: 500ms, partition_skew: 0.1, map_skew: 0.2}
