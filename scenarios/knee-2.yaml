# Disks that collapse beyond two streams, and reducers with ten fetches open.
name: knee-2
seed: 1
cluster: {racks: 6, hosts_per_rack: 20, disks_per_host: 6, disk: {rate: 120MB/s, knee: 2, collapsed: 30MB/s}}
framework: {parallel_fetches: 10}
jobs:
  - {name: job0, maps: 45, reducers: 13, shuffle: 29540MB, submit: 29.5s, map_time: 8s, reduce_time: 2s, partition_skew: 0.9, map_skew: 0, map_racks: [1, 2, 4]}
  - {name: job1, maps: 53, reducers: 18, shuffle: 22233MB, submit: 5.8s, map_time: 8s, reduce_time: 2s, partition_skew: 0, map_skew: 0}
  - {name: job2, maps: 22, reducers: 7, shuffle: 6867MB, submit: 7.6s, map_time: 8s, reduce_time: 2s, partition_skew: 0, map_skew: 0}
  - {name: job3, maps: 7, reducers: 3, shuffle: 1338MB, submit: 41.6s, map_time: 8s, reduce_time: 2s, partition_skew: 0.3, map_skew: 0}
  - {name: job4, maps: 71, reducers: 36, shuffle: 91644MB, submit: 42.7s, map_time: 8s, reduce_time: 2s, partition_skew: 0, map_skew: 0.2}
  - {name: job5, maps: 90, reducers: 25, shuffle: 43470MB, submit: 16.8s, map_time: 8s, reduce_time: 2s, partition_skew: 0.9, map_skew: 0.2}
  - {name: job6, maps: 20, reducers: 7, shuffle: 4728MB, submit: 14.3s, map_time: 8s, reduce_time: 2s, partition_skew: 0, map_skew: 0.4, after: [job2], map_racks: [1, 3, 5]}
  - {name: job7, maps: 129, reducers: 40, shuffle: 97678MB, submit: 6.8s, map_time: 8s, reduce_time: 2s, partition_skew: 0.3, map_skew: 0.2}
  - {name: job8, maps: 236, reducers: 60, shuffle: 441713MB, submit: 11.1s, map_time: 8s, reduce_time: 2s, partition_skew: 0.3, map_skew: 0, after: [job2]}
  - {name: job9, maps: 96, reducers: 25, shuffle: 129501MB, submit: 41.7s, map_time: 8s, reduce_time: 2s, partition_skew: 0.3, map_skew: 0.2}
  - {name: job10, maps: 64, reducers: 53, shuffle: 141079MB, submit: 48.3s, map_time: 8s, reduce_time: 2s, partition_skew: 0.9, map_skew: 0}
  - {name: job11, maps: 39, reducers: 11, shuffle: 7787MB, submit: 31.8s, map_time: 8s, reduce_time: 2s, partition_skew: 0.3, map_skew: 0.4, after: [job8]}
  - {name: job12, maps: 66, reducers: 17, shuffle: 52660MB, submit: 9.8s, map_time: 8s, reduce_time: 2s, partition_skew: 0.3, map_skew: 0.2, after: [job0], map_racks: [0, 4, 5]}
  - {name: job13, maps: 143, reducers: 105, shuffle: 634424MB, submit: 13.5s, map_time: 8s, reduce_time: 2s, partition_skew: 0.9, map_skew: 0}
  - {name: job14, maps: 14, reducers: 10, shuffle: 2882MB, submit: 34.4s, map_time: 8s, reduce_time: 2s, partition_skew: 0, map_skew: 0}
  - {name: job15, maps: 106, reducers: 63, shuffle: 316507MB, submit: 41.0s, map_time: 8s, reduce_time: 2s, partition_skew: 0, map_skew: 0.4}
  - {name: job16, maps: 88, reducers: 48, shuffle: 116164MB, submit: 48.9s, map_time: 8s, reduce_time: 2s, partition_skew: 0.3, map_skew: 0.2}
  - {name: job17, maps: 15, reducers: 4, shuffle: 4114MB, submit: 42.5s, map_time: 8s, reduce_time: 2s, partition_skew: 0.6, map_skew: 0.4, after: [job1]}
  - {name: job18, maps: 76, reducers: 23, shuffle: 46658MB, submit: 21.6s, map_time: 8s, reduce_time: 2s, partition_skew: 0.6, map_skew: 0.2}
  - {name: job19, maps: 72, reducers: 34, shuffle: 40863MB, submit: 29.1s, map_time: 8s, reduce_time: 2s, partition_skew: 0.9, map_skew: 0.2, after: [job18]}
  - {name: job20, maps: 190, reducers: 70, shuffle: 281166MB, submit: 14.6s, map_time: 8s, reduce_time: 2s, partition_skew: 0.9, map_skew: 0.4}
  - {name: job21, maps: 5, reducers: 3, shuffle: 1381MB, submit: 17.9s, map_time: 8s, reduce_time: 2s, partition_skew: 0, map_skew: 0, map_racks: [0, 1, 4]}
  - {name: job22, maps: 29, reducers: 11, shuffle: 16450MB, submit: 7.2s, map_time: 8s, reduce_time: 2s, partition_skew: 0.9, map_skew: 0.2}
  - {name: job23, maps: 47, reducers: 14, shuffle: 29654MB, submit: 12.9s, map_time: 8s, reduce_time: 2s, partition_skew: 0.9, map_skew: 0}
  - {name: job24, maps: 4, reducers: 2, shuffle: 257MB, submit: 19.2s, map_time: 8s, reduce_time: 2s, partition_skew: 0.6, map_skew: 0.2}
  - {name: job25, maps: 40, reducers: 24, shuffle: 50256MB, submit: 24.5s, map_time: 8s, reduce_time: 2s, partition_skew: 0.3, map_skew: 0.4, after: [job12]}
  - {name: job26, maps: 22, reducers: 14, shuffle: 18002MB, submit: 55.7s, map_time: 8s, reduce_time: 2s, partition_skew: 0, map_skew: 0.4}
  - {name: job27, maps: 10, reducers: 5, shuffle: 3740MB, submit: 42.7s, map_time: 8s, reduce_time: 2s, partition_skew: 0.9, map_skew: 0.2, reduce_racks: [0, 1, 4]}
  - {name: job28, maps: 81, reducers: 28, shuffle: 95969MB, submit: 59.4s, map_time: 8s, reduce_time: 2s, partition_skew: 0, map_skew: 0.4, reduce_racks: [0, 1, 5]}
  - {name: job29, maps: 221, reducers: 135, shuffle: 931736MB, submit: 43.7s, map_time: 8s, reduce_time: 2s, partition_skew: 0.3, map_skew: 0, map_racks: [1, 3, 4]}
  - {name: job30, maps: 20, reducers: 13, shuffle: 13229MB, submit: 58.3s, map_time: 8s, reduce_time: 2s, partition_skew: 0.3, map_skew: 0.4, map_racks: [0, 2, 5]}
  - {name: job31, maps: 201, reducers: 55, shuffle: 167839MB, submit: 1.8s, map_time: 8s, reduce_time: 2s, partition_skew: 0.9, map_skew: 0.2, after: [job8]}
  - {name: job32, maps: 27, reducers: 13, shuffle: 23814MB, submit: 44.3s, map_time: 8s, reduce_time: 2s, partition_skew: 0.6, map_skew: 0, map_racks: [3, 4, 5]}
  - {name: job33, maps: 36, reducers: 10, shuffle: 23767MB, submit: 9.1s, map_time: 8s, reduce_time: 2s, partition_skew: 0.9, map_skew: 0.2, after: [job8]}
  - {name: job34, maps: 80, reducers: 52, shuffle: 78494MB, submit: 42.3s, map_time: 8s, reduce_time: 2s, partition_skew: 0.3, map_skew: 0.2}
  - {name: job35, maps: 53, reducers: 17, shuffle: 26698MB, submit: 16.4s, map_time: 8s, reduce_time: 2s, partition_skew: 0, map_skew: 0.4}
  - {name: job36, maps: 21, reducers: 6, shuffle: 2520MB, submit: 29.7s, map_time: 8s, reduce_time: 2s, partition_skew: 0.6, map_skew: 0}
  - {name: job37, maps: 27, reducers: 16, shuffle: 18700MB, submit: 16.7s, map_time: 8s, reduce_time: 2s, partition_skew: 0.6, map_skew: 0.4}
  - {name: job38, maps: 11, reducers: 7, shuffle: 4972MB, submit: 0.2s, map_time: 8s, reduce_time: 2s, partition_skew: 0.6, map_skew: 0.4, after: [job11]}
  - {name: job39, maps: 29, reducers: 8, shuffle: 9968MB, submit: 37.3s, map_time: 8s, reduce_time: 2s, partition_skew: 0, map_skew: 0.4, reduce_racks: [1, 3, 4]}
  - {name: job40, maps: 224, reducers: 75, shuffle: 457545MB, submit: 58.3s, map_time: 8s, reduce_time: 2s, partition_skew: 0.9, map_skew: 0.4}
  - {name: job41, maps: 35, reducers: 9, shuffle: 9288MB, submit: 18.0s, map_time: 8s, reduce_time: 2s, partition_skew: 0.9, map_skew: 0.4}
  - {name: job42, maps: 28, reducers: 17, shuffle: 29157MB, submit: 16.7s, map_time: 8s, reduce_time: 2s, partition_skew: 0.6, map_skew: 0.4, map_racks: [0, 4, 5]}
  - {name: job43, maps: 28, reducers: 17, shuffle: 19240MB, submit: 15.8s, map_time: 8s, reduce_time: 2s, partition_skew: 0, map_skew: 0, after: [job19]}
  - {name: job44, maps: 88, reducers: 25, shuffle: 107517MB, submit: 4.7s, map_time: 8s, reduce_time: 2s, partition_skew: 0, map_skew: 0.2}
  - {name: job45, maps: 150, reducers: 45, shuffle: 200849MB, submit: 55.3s, map_time: 8s, reduce_time: 2s, partition_skew: 0.9, map_skew: 0, after: [job18]}
  - {name: job46, maps: 34, reducers: 23, shuffle: 47340MB, submit: 47.6s, map_time: 8s, reduce_time: 2s, partition_skew: 0.3, map_skew: 0.4, after: [job25]}
  - {name: job47, maps: 33, reducers: 10, shuffle: 18103MB, submit: 53.4s, map_time: 8s, reduce_time: 2s, partition_skew: 0.3, map_skew: 0}
  - {name: job48, maps: 40, reducers: 11, shuffle: 26949MB, submit: 28.5s, map_time: 8s, reduce_time: 2s, partition_skew: 0.9, map_skew: 0.2}
  - {name: job49, maps: 59, reducers: 39, shuffle: 53526MB, submit: 40.2s, map_time: 8s, reduce_time: 2s, partition_skew: 0.3, map_skew: 0.2, after: [job22]}
