# The jobs of lab-night, with the leader killed at the peak.
name: leader-at-peak
seed: 1
scale: 64
cluster: {racks: 4, hosts_per_rack: 6}
jobs:
  - {name: job0, maps: 37, reducers: 17, shuffle: 7371MB, submit: 1.2s, map_time: 2s, reduce_time: 1s, partition_skew: 0.2, map_skew: 0.2, map_racks: [2, 3]}
  - {name: job1, maps: 109, reducers: 49, shuffle: 64331MB, submit: 8.6s, map_time: 2s, reduce_time: 1s, partition_skew: 0.2, map_skew: 0.2}
  - {name: job2, maps: 43, reducers: 20, shuffle: 10004MB, submit: 0.2s, map_time: 2s, reduce_time: 1s, partition_skew: 0.7, map_skew: 0.2}
  - {name: job3, maps: 19, reducers: 9, shuffle: 2025MB, submit: 5.8s, map_time: 2s, reduce_time: 1s, partition_skew: 0.7, map_skew: 0.2, after: [job1], map_racks: [2, 3]}
  - {name: job4, maps: 89, reducers: 40, shuffle: 43127MB, submit: 8.3s, map_time: 2s, reduce_time: 1s, partition_skew: 0.2, map_skew: 0.2, after: [job1]}
  - {name: job5, maps: 21, reducers: 10, shuffle: 2358MB, submit: 2.4s, map_time: 2s, reduce_time: 1s, partition_skew: 0.2, map_skew: 0.2}
  - {name: job6, maps: 53, reducers: 24, shuffle: 15522MB, submit: 9.6s, map_time: 2s, reduce_time: 1s, partition_skew: 0.2, map_skew: 0.2}
  - {name: job7, maps: 68, reducers: 31, shuffle: 25002MB, submit: 1.8s, map_time: 2s, reduce_time: 1s, partition_skew: 0.7, map_skew: 0.2}
  - {name: job8, maps: 43, reducers: 20, shuffle: 10276MB, submit: 2.5s, map_time: 2s, reduce_time: 1s, partition_skew: 0.7, map_skew: 0.2}
  - {name: job9, maps: 25, reducers: 12, shuffle: 3582MB, submit: 2.0s, map_time: 2s, reduce_time: 1s, partition_skew: 0.2, map_skew: 0.2}
  - {name: job10, maps: 14, reducers: 7, shuffle: 1164MB, submit: 4.2s, map_time: 2s, reduce_time: 1s, partition_skew: 0.7, map_skew: 0.2, after: [job4], map_racks: [0, 3]}
  - {name: job11, maps: 26, reducers: 12, shuffle: 3861MB, submit: 2.6s, map_time: 2s, reduce_time: 1s, partition_skew: 0.2, map_skew: 0.2, map_racks: [1, 2]}
  - {name: job12, maps: 45, reducers: 21, shuffle: 10859MB, submit: 9.3s, map_time: 2s, reduce_time: 1s, partition_skew: 0.2, map_skew: 0.2, after: [job7]}
  - {name: job13, maps: 42, reducers: 19, shuffle: 9542MB, submit: 8.5s, map_time: 2s, reduce_time: 1s, partition_skew: 0.2, map_skew: 0.2, after: [job3]}
  - {name: job14, maps: 39, reducers: 18, shuffle: 8293MB, submit: 0.7s, map_time: 2s, reduce_time: 1s, partition_skew: 0.2, map_skew: 0.2, after: [job0], map_racks: [2, 3]}
  - {name: job15, maps: 146, reducers: 66, shuffle: 114692MB, submit: 5.3s, map_time: 2s, reduce_time: 1s, partition_skew: 0.2, map_skew: 0.2, after: [job2]}
  - {name: job16, maps: 31, reducers: 15, shuffle: 5373MB, submit: 9.8s, map_time: 2s, reduce_time: 1s, partition_skew: 0.2, map_skew: 0.2}
  - {name: job17, maps: 32, reducers: 15, shuffle: 5542MB, submit: 1.4s, map_time: 2s, reduce_time: 1s, partition_skew: 0.7, map_skew: 0.2, after: [job11]}
  - {name: job18, maps: 72, reducers: 33, shuffle: 27771MB, submit: 9.6s, map_time: 2s, reduce_time: 1s, partition_skew: 0.7, map_skew: 0.2}
  - {name: job19, maps: 83, reducers: 38, shuffle: 37121MB, submit: 7.3s, map_time: 2s, reduce_time: 1s, partition_skew: 0.2, map_skew: 0.2, map_racks: [2, 3]}
  - {name: job20, maps: 107, reducers: 48, shuffle: 61343MB, submit: 7.4s, map_time: 2s, reduce_time: 1s, partition_skew: 0.2, map_skew: 0.2}
  - {name: job21, maps: 110, reducers: 50, shuffle: 64842MB, submit: 7.9s, map_time: 2s, reduce_time: 1s, partition_skew: 0.2, map_skew: 0.2}
  - {name: job22, maps: 10, reducers: 5, shuffle: 600MB, submit: 9.0s, map_time: 2s, reduce_time: 1s, partition_skew: 0.2, map_skew: 0.2}
  - {name: job23, maps: 66, reducers: 30, shuffle: 23888MB, submit: 8.6s, map_time: 2s, reduce_time: 1s, partition_skew: 0.2, map_skew: 0.2, map_racks: [0, 1]}
  - {name: job24, maps: 20, reducers: 9, shuffle: 2163MB, submit: 6.1s, map_time: 2s, reduce_time: 1s, partition_skew: 0.7, map_skew: 0.2}
  - {name: job25, maps: 23, reducers: 11, shuffle: 2829MB, submit: 8.8s, map_time: 2s, reduce_time: 1s, partition_skew: 0.2, map_skew: 0.2}
  - {name: job26, maps: 65, reducers: 30, shuffle: 22756MB, submit: 5.8s, map_time: 2s, reduce_time: 1s, partition_skew: 0.2, map_skew: 0.2, map_racks: [0, 1]}
  - {name: job27, maps: 48, reducers: 22, shuffle: 12367MB, submit: 3.1s, map_time: 2s, reduce_time: 1s, partition_skew: 0.7, map_skew: 0.2, after: [job22], map_racks: [0, 3]}
  - {name: job28, maps: 10, reducers: 5, shuffle: 598MB, submit: 2.6s, map_time: 2s, reduce_time: 1s, partition_skew: 0.7, map_skew: 0.2}
  - {name: job29, maps: 12, reducers: 6, shuffle: 794MB, submit: 2.0s, map_time: 2s, reduce_time: 1s, partition_skew: 0.7, map_skew: 0.2}
events:
  - {at: 25s, for: 4s, kill: leader}
