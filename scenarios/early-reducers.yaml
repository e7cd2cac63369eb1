# Reducers launch when a twentieth of the maps have ended, and maps run in several waves.
name: early-reducers
seed: 1
cluster: {racks: 6, hosts_per_rack: 20, map_slots: 3}
framework: {slowstart: 0.05}
jobs:
  - {name: job0, maps: 22, reducers: 8, shuffle: 6529MB, submit: 18.0s, map_time: 8s, reduce_time: 2s, partition_skew: 0.9, map_skew: 0, reduce_racks: [1, 2, 4]}
  - {name: job1, maps: 30, reducers: 10, shuffle: 12847MB, submit: 16.2s, map_time: 8s, reduce_time: 2s, partition_skew: 0.6, map_skew: 0, reduce_racks: [2, 4, 5]}
  - {name: job2, maps: 42, reducers: 23, shuffle: 45770MB, submit: 48.6s, map_time: 8s, reduce_time: 2s, partition_skew: 0.3, map_skew: 0}
  - {name: job3, maps: 25, reducers: 14, shuffle: 13352MB, submit: 7.3s, map_time: 8s, reduce_time: 2s, partition_skew: 0.3, map_skew: 0.2}
  - {name: job4, maps: 152, reducers: 44, shuffle: 184568MB, submit: 38.5s, map_time: 8s, reduce_time: 2s, partition_skew: 0.6, map_skew: 0.4, after: [job2]}
  - {name: job5, maps: 62, reducers: 21, shuffle: 49589MB, submit: 17.4s, map_time: 8s, reduce_time: 2s, partition_skew: 0.9, map_skew: 0, map_racks: [0, 3, 4]}
  - {name: job6, maps: 166, reducers: 52, shuffle: 523038MB, submit: 1.9s, map_time: 8s, reduce_time: 2s, partition_skew: 0.9, map_skew: 0.4}
  - {name: job7, maps: 50, reducers: 14, shuffle: 40458MB, submit: 51.5s, map_time: 8s, reduce_time: 2s, partition_skew: 0.6, map_skew: 0, map_racks: [1, 4, 5]}
  - {name: job8, maps: 50, reducers: 18, shuffle: 52302MB, submit: 0.8s, map_time: 8s, reduce_time: 2s, partition_skew: 0, map_skew: 0, map_racks: [0, 3, 4], reduce_racks: [0, 2, 4]}
  - {name: job9, maps: 184, reducers: 47, shuffle: 179073MB, submit: 32.5s, map_time: 8s, reduce_time: 2s, partition_skew: 0, map_skew: 0.2, after: [job1]}
  - {name: job10, maps: 51, reducers: 15, shuffle: 18018MB, submit: 55.3s, map_time: 8s, reduce_time: 2s, partition_skew: 0.3, map_skew: 0}
  - {name: job11, maps: 89, reducers: 47, shuffle: 212147MB, submit: 37.1s, map_time: 8s, reduce_time: 2s, partition_skew: 0.9, map_skew: 0, reduce_racks: [0, 1, 5]}
  - {name: job12, maps: 22, reducers: 16, shuffle: 7435MB, submit: 58.5s, map_time: 8s, reduce_time: 2s, partition_skew: 0, map_skew: 0.4}
  - {name: job13, maps: 15, reducers: 5, shuffle: 2987MB, submit: 35.2s, map_time: 8s, reduce_time: 2s, partition_skew: 0.6, map_skew: 0.2, after: [job5]}
  - {name: job14, maps: 41, reducers: 13, shuffle: 8830MB, submit: 47.7s, map_time: 8s, reduce_time: 2s, partition_skew: 0.3, map_skew: 0}
  - {name: job15, maps: 179, reducers: 52, shuffle: 305022MB, submit: 37.4s, map_time: 8s, reduce_time: 2s, partition_skew: 0.9, map_skew: 0}
  - {name: job16, maps: 69, reducers: 22, shuffle: 52024MB, submit: 27.7s, map_time: 8s, reduce_time: 2s, partition_skew: 0.3, map_skew: 0, reduce_racks: [1, 3, 5]}
  - {name: job17, maps: 43, reducers: 34, shuffle: 32679MB, submit: 19.5s, map_time: 8s, reduce_time: 2s, partition_skew: 0.6, map_skew: 0, map_racks: [3, 4, 5]}
  - {name: job18, maps: 25, reducers: 9, shuffle: 11799MB, submit: 6.2s, map_time: 8s, reduce_time: 2s, partition_skew: 0, map_skew: 0.2, after: [job12], map_racks: [0, 4, 5]}
  - {name: job19, maps: 195, reducers: 56, shuffle: 353673MB, submit: 20.5s, map_time: 8s, reduce_time: 2s, partition_skew: 0, map_skew: 0}
  - {name: job20, maps: 50, reducers: 18, shuffle: 55484MB, submit: 47.9s, map_time: 8s, reduce_time: 2s, partition_skew: 0, map_skew: 0.4}
  - {name: job21, maps: 179, reducers: 47, shuffle: 416685MB, submit: 3.7s, map_time: 8s, reduce_time: 2s, partition_skew: 0.6, map_skew: 0.4, after: [job2], map_racks: [1, 3, 5]}
  - {name: job22, maps: 55, reducers: 24, shuffle: 66574MB, submit: 22.0s, map_time: 8s, reduce_time: 2s, partition_skew: 0.9, map_skew: 0.2}
  - {name: job23, maps: 197, reducers: 52, shuffle: 267379MB, submit: 50.6s, map_time: 8s, reduce_time: 2s, partition_skew: 0.3, map_skew: 0.2}
  - {name: job24, maps: 33, reducers: 13, shuffle: 16845MB, submit: 38.6s, map_time: 8s, reduce_time: 2s, partition_skew: 0.3, map_skew: 0, after: [job23]}
  - {name: job25, maps: 34, reducers: 12, shuffle: 23687MB, submit: 51.5s, map_time: 8s, reduce_time: 2s, partition_skew: 0.3, map_skew: 0.2, map_racks: [1, 2, 4]}
  - {name: job26, maps: 13, reducers: 4, shuffle: 2738MB, submit: 40.3s, map_time: 8s, reduce_time: 2s, partition_skew: 0.9, map_skew: 0.4}
  - {name: job27, maps: 46, reducers: 37, shuffle: 43970MB, submit: 28.8s, map_time: 8s, reduce_time: 2s, partition_skew: 0.9, map_skew: 0, after: [job11], map_racks: [1, 3, 5]}
  - {name: job28, maps: 77, reducers: 27, shuffle: 77520MB, submit: 28.1s, map_time: 8s, reduce_time: 2s, partition_skew: 0, map_skew: 0.2, map_racks: [0, 3, 5]}
  - {name: job29, maps: 30, reducers: 10, shuffle: 17964MB, submit: 46.6s, map_time: 8s, reduce_time: 2s, partition_skew: 0, map_skew: 0, map_racks: [1, 2, 5]}
  - {name: job30, maps: 54, reducers: 15, shuffle: 41974MB, submit: 54.0s, map_time: 8s, reduce_time: 2s, partition_skew: 0.6, map_skew: 0}
  - {name: job31, maps: 14, reducers: 10, shuffle: 7778MB, submit: 5.6s, map_time: 8s, reduce_time: 2s, partition_skew: 0.6, map_skew: 0}
  - {name: job32, maps: 79, reducers: 37, shuffle: 45318MB, submit: 26.2s, map_time: 8s, reduce_time: 2s, partition_skew: 0.9, map_skew: 0, after: [job31]}
  - {name: job33, maps: 131, reducers: 67, shuffle: 182035MB, submit: 39.9s, map_time: 8s, reduce_time: 2s, partition_skew: 0, map_skew: 0.2, reduce_racks: [2, 4, 5]}
  - {name: job34, maps: 30, reducers: 15, shuffle: 25227MB, submit: 40.6s, map_time: 8s, reduce_time: 2s, partition_skew: 0.6, map_skew: 0}
  - {name: job35, maps: 56, reducers: 37, shuffle: 84025MB, submit: 29.6s, map_time: 8s, reduce_time: 2s, partition_skew: 0.6, map_skew: 0}
  - {name: job36, maps: 78, reducers: 26, shuffle: 48548MB, submit: 37.9s, map_time: 8s, reduce_time: 2s, partition_skew: 0.3, map_skew: 0.2}
  - {name: job37, maps: 100, reducers: 63, shuffle: 367864MB, submit: 19.9s, map_time: 8s, reduce_time: 2s, partition_skew: 0.9, map_skew: 0.4, map_racks: [1, 2, 3]}
  - {name: job38, maps: 35, reducers: 21, shuffle: 16104MB, submit: 33.2s, map_time: 8s, reduce_time: 2s, partition_skew: 0.9, map_skew: 0.2, after: [job17]}
  - {name: job39, maps: 39, reducers: 15, shuffle: 11290MB, submit: 14.8s, map_time: 8s, reduce_time: 2s, partition_skew: 0.6, map_skew: 0.2}
  - {name: job40, maps: 264, reducers: 102, shuffle: 489332MB, submit: 59.7s, map_time: 8s, reduce_time: 2s, partition_skew: 0.3, map_skew: 0.2}
  - {name: job41, maps: 30, reducers: 20, shuffle: 36191MB, submit: 41.9s, map_time: 8s, reduce_time: 2s, partition_skew: 0.9, map_skew: 0.4}
  - {name: job42, maps: 25, reducers: 16, shuffle: 18179MB, submit: 23.9s, map_time: 8s, reduce_time: 2s, partition_skew: 0.3, map_skew: 0.4}
  - {name: job43, maps: 74, reducers: 22, shuffle: 46542MB, submit: 1.8s, map_time: 8s, reduce_time: 2s, partition_skew: 0.9, map_skew: 0.2}
  - {name: job44, maps: 65, reducers: 22, shuffle: 60899MB, submit: 58.6s, map_time: 8s, reduce_time: 2s, partition_skew: 0.6, map_skew: 0.4}
  - {name: job45, maps: 120, reducers: 36, shuffle: 67657MB, submit: 39.7s, map_time: 8s, reduce_time: 2s, partition_skew: 0.9, map_skew: 0}
  - {name: job46, maps: 95, reducers: 73, shuffle: 276652MB, submit: 30.0s, map_time: 8s, reduce_time: 2s, partition_skew: 0.9, map_skew: 0}
  - {name: job47, maps: 37, reducers: 11, shuffle: 9005MB, submit: 37.4s, map_time: 8s, reduce_time: 2s, partition_skew: 0, map_skew: 0, map_racks: [0, 3, 5]}
  - {name: job48, maps: 72, reducers: 20, shuffle: 45991MB, submit: 41.7s, map_time: 8s, reduce_time: 2s, partition_skew: 0.3, map_skew: 0}
  - {name: job49, maps: 32, reducers: 10, shuffle: 18376MB, submit: 20.6s, map_time: 8s, reduce_time: 2s, partition_skew: 0.3, map_skew: 0}
