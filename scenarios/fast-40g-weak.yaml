# Flash disks, fast NICs and few large blocks, so that a handful of flows share each uplink.
name: fast-40g-weak
seed: 1
cluster: {racks: 5, hosts_per_rack: 8, spines: 4, nic: 40Gbit/s, oversubscription: 2, reduce_slots: 2, disks_per_host: 2, disk: {rate: 6GB/s, knee: 64, collapsed: 5GB/s, seek: 0.05ms}}
framework: {parallel_fetches: 3}
jobs:
  - {name: job0, maps: 23, reducers: 15, shuffle: 175955MB, submit: 4.0s, map_time: 2s, reduce_time: 500ms, partition_skew: 0.3, map_skew: 0.2}
  - {name: job1, maps: 36, reducers: 22, shuffle: 737000MB, submit: 6.6s, map_time: 2s, reduce_time: 500ms, partition_skew: 0.3, map_skew: 0.4, after: [job0]}
  - {name: job2, maps: 31, reducers: 20, shuffle: 711394MB, submit: 3.5s, map_time: 2s, reduce_time: 500ms, partition_skew: 0.3, map_skew: 0.4, after: [job0]}
  - {name: job3, maps: 25, reducers: 19, shuffle: 280756MB, submit: 9.3s, map_time: 2s, reduce_time: 500ms, partition_skew: 0.5, map_skew: 0.2}
  - {name: job4, maps: 30, reducers: 15, shuffle: 391778MB, submit: 3.0s, map_time: 2s, reduce_time: 500ms, partition_skew: 0.1, map_skew: 0}
  - {name: job5, maps: 22, reducers: 14, shuffle: 198738MB, submit: 3.2s, map_time: 2s, reduce_time: 500ms, partition_skew: 0.1, map_skew: 0.4}
  - {name: job6, maps: 21, reducers: 39, shuffle: 572335MB, submit: 0.1s, map_time: 2s, reduce_time: 500ms, partition_skew: 0.3, map_skew: 0.4, after: [job2]}
  - {name: job7, maps: 36, reducers: 14, shuffle: 526800MB, submit: 0.4s, map_time: 2s, reduce_time: 500ms, partition_skew: 0.1, map_skew: 0.2, after: [job2]}
events:
  - {at: 0s, link: rack0/spine0, capacity: 25%}
  - {at: 0s, link: rack1/spine1, capacity: 25%}
  - {at: 0s, link: rack2/spine2, capacity: 25%}
