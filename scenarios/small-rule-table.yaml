# Two slow uplinks, and room for half of the rules.
name: small-rule-table
seed: 1
cluster: {racks: 8, hosts_per_rack: 12, disks_per_host: 10, rule_capacity: 14}
jobs:
  - {name: job0, maps: 40, reducers: 11, shuffle: 11268MB, submit: 54.0s, map_time: 8s, reduce_time: 2s, partition_skew: 0.3, map_skew: 0.2}
  - {name: job1, maps: 24, reducers: 12, shuffle: 18033MB, submit: 25.2s, map_time: 8s, reduce_time: 2s, partition_skew: 0.3, map_skew: 0.4}
  - {name: job2, maps: 15, reducers: 6, shuffle: 3460MB, submit: 51.5s, map_time: 8s, reduce_time: 2s, partition_skew: 0.6, map_skew: 0.4, map_racks: [0, 2, 6, 7]}
  - {name: job3, maps: 57, reducers: 23, shuffle: 64412MB, submit: 28.3s, map_time: 8s, reduce_time: 2s, partition_skew: 0.9, map_skew: 0.2, after: [job0], map_racks: [0, 2, 4, 7]}
  - {name: job4, maps: 40, reducers: 12, shuffle: 29051MB, submit: 52.7s, map_time: 8s, reduce_time: 2s, partition_skew: 0, map_skew: 0, after: [job2]}
  - {name: job5, maps: 22, reducers: 6, shuffle: 9250MB, submit: 26.4s, map_time: 8s, reduce_time: 2s, partition_skew: 0, map_skew: 0, map_racks: [0, 1, 4, 7]}
  - {name: job6, maps: 61, reducers: 23, shuffle: 70269MB, submit: 0.6s, map_time: 8s, reduce_time: 2s, partition_skew: 0.6, map_skew: 0, after: [job4]}
  - {name: job7, maps: 13, reducers: 6, shuffle: 6238MB, submit: 45.5s, map_time: 8s, reduce_time: 2s, partition_skew: 0.9, map_skew: 0, after: [job4]}
  - {name: job8, maps: 189, reducers: 80, shuffle: 915169MB, submit: 42.7s, map_time: 8s, reduce_time: 2s, partition_skew: 0.9, map_skew: 0}
  - {name: job9, maps: 50, reducers: 20, shuffle: 61245MB, submit: 7.1s, map_time: 8s, reduce_time: 2s, partition_skew: 0.3, map_skew: 0.2, map_racks: [2, 3, 6, 7]}
  - {name: job10, maps: 23, reducers: 19, shuffle: 25784MB, submit: 10.1s, map_time: 8s, reduce_time: 2s, partition_skew: 0.6, map_skew: 0}
  - {name: job11, maps: 29, reducers: 21, shuffle: 23342MB, submit: 14.7s, map_time: 8s, reduce_time: 2s, partition_skew: 0.6, map_skew: 0.2, after: [job2]}
  - {name: job12, maps: 43, reducers: 15, shuffle: 30470MB, submit: 18.8s, map_time: 8s, reduce_time: 2s, partition_skew: 0.9, map_skew: 0.4}
  - {name: job13, maps: 138, reducers: 57, shuffle: 348727MB, submit: 8.4s, map_time: 8s, reduce_time: 2s, partition_skew: 0.6, map_skew: 0.4}
  - {name: job14, maps: 41, reducers: 14, shuffle: 26287MB, submit: 17.1s, map_time: 8s, reduce_time: 2s, partition_skew: 0.6, map_skew: 0}
  - {name: job15, maps: 69, reducers: 30, shuffle: 40734MB, submit: 56.2s, map_time: 8s, reduce_time: 2s, partition_skew: 0.3, map_skew: 0.2}
  - {name: job16, maps: 22, reducers: 18, shuffle: 6633MB, submit: 57.0s, map_time: 8s, reduce_time: 2s, partition_skew: 0, map_skew: 0.2}
  - {name: job17, maps: 20, reducers: 8, shuffle: 6923MB, submit: 34.4s, map_time: 8s, reduce_time: 2s, partition_skew: 0, map_skew: 0, after: [job15]}
  - {name: job18, maps: 42, reducers: 12, shuffle: 22415MB, submit: 18.2s, map_time: 8s, reduce_time: 2s, partition_skew: 0.9, map_skew: 0.4, after: [job15]}
  - {name: job19, maps: 38, reducers: 18, shuffle: 18721MB, submit: 37.6s, map_time: 8s, reduce_time: 2s, partition_skew: 0.9, map_skew: 0.2}
  - {name: job20, maps: 56, reducers: 20, shuffle: 41806MB, submit: 15.1s, map_time: 8s, reduce_time: 2s, partition_skew: 0.9, map_skew: 0.4}
  - {name: job21, maps: 14, reducers: 11, shuffle: 5291MB, submit: 30.7s, map_time: 8s, reduce_time: 2s, partition_skew: 0.9, map_skew: 0.4}
  - {name: job22, maps: 28, reducers: 15, shuffle: 8288MB, submit: 13.3s, map_time: 8s, reduce_time: 2s, partition_skew: 0.9, map_skew: 0.4, map_racks: [0, 1, 2, 3]}
  - {name: job23, maps: 27, reducers: 8, shuffle: 5309MB, submit: 40.8s, map_time: 8s, reduce_time: 2s, partition_skew: 0.6, map_skew: 0, map_racks: [0, 1, 2, 7], reduce_racks: [0, 2, 4, 5]}
  - {name: job24, maps: 106, reducers: 36, shuffle: 167749MB, submit: 10.3s, map_time: 8s, reduce_time: 2s, partition_skew: 0.3, map_skew: 0.4, map_racks: [0, 1, 2, 4]}
  - {name: job25, maps: 23, reducers: 9, shuffle: 8605MB, submit: 9.3s, map_time: 8s, reduce_time: 2s, partition_skew: 0.6, map_skew: 0.2}
  - {name: job26, maps: 13, reducers: 5, shuffle: 4922MB, submit: 32.2s, map_time: 8s, reduce_time: 2s, partition_skew: 0.6, map_skew: 0.2}
  - {name: job27, maps: 29, reducers: 8, shuffle: 3934MB, submit: 1.1s, map_time: 8s, reduce_time: 2s, partition_skew: 0.3, map_skew: 0, after: [job19]}
  - {name: job28, maps: 5, reducers: 2, shuffle: 330MB, submit: 43.1s, map_time: 8s, reduce_time: 2s, partition_skew: 0.3, map_skew: 0.2}
  - {name: job29, maps: 76, reducers: 34, shuffle: 155500MB, submit: 50.9s, map_time: 8s, reduce_time: 2s, partition_skew: 0.3, map_skew: 0}
  - {name: job30, maps: 24, reducers: 7, shuffle: 12535MB, submit: 24.8s, map_time: 8s, reduce_time: 2s, partition_skew: 0, map_skew: 0.4, after: [job18]}
  - {name: job31, maps: 51, reducers: 14, shuffle: 21164MB, submit: 37.5s, map_time: 8s, reduce_time: 2s, partition_skew: 0.6, map_skew: 0}
  - {name: job32, maps: 75, reducers: 24, shuffle: 85799MB, submit: 36.3s, map_time: 8s, reduce_time: 2s, partition_skew: 0.9, map_skew: 0.2, map_racks: [0, 3, 4, 5]}
  - {name: job33, maps: 18, reducers: 14, shuffle: 13362MB, submit: 40.6s, map_time: 8s, reduce_time: 2s, partition_skew: 0.6, map_skew: 0.4}
  - {name: job34, maps: 119, reducers: 34, shuffle: 250985MB, submit: 30.6s, map_time: 8s, reduce_time: 2s, partition_skew: 0, map_skew: 0}
  - {name: job35, maps: 94, reducers: 29, shuffle: 44730MB, submit: 2.1s, map_time: 8s, reduce_time: 2s, partition_skew: 0.9, map_skew: 0.4, after: [job23], map_racks: [2, 3, 5, 6]}
  - {name: job36, maps: 10, reducers: 6, shuffle: 2129MB, submit: 29.6s, map_time: 8s, reduce_time: 2s, partition_skew: 0, map_skew: 0.4}
  - {name: job37, maps: 12, reducers: 4, shuffle: 2794MB, submit: 26.2s, map_time: 8s, reduce_time: 2s, partition_skew: 0.3, map_skew: 0, after: [job27]}
  - {name: job38, maps: 65, reducers: 28, shuffle: 90213MB, submit: 37.7s, map_time: 8s, reduce_time: 2s, partition_skew: 0.9, map_skew: 0.2, map_racks: [0, 4, 5, 7]}
  - {name: job39, maps: 154, reducers: 50, shuffle: 327986MB, submit: 38.5s, map_time: 8s, reduce_time: 2s, partition_skew: 0.6, map_skew: 0}
  - {name: job40, maps: 22, reducers: 6, shuffle: 7596MB, submit: 15.2s, map_time: 8s, reduce_time: 2s, partition_skew: 0.3, map_skew: 0.4, map_racks: [0, 3, 4, 5]}
  - {name: job41, maps: 15, reducers: 8, shuffle: 2810MB, submit: 50.6s, map_time: 8s, reduce_time: 2s, partition_skew: 0, map_skew: 0.2, after: [job36]}
  - {name: job42, maps: 97, reducers: 32, shuffle: 154791MB, submit: 59.6s, map_time: 8s, reduce_time: 2s, partition_skew: 0, map_skew: 0}
  - {name: job43, maps: 16, reducers: 5, shuffle: 4507MB, submit: 46.2s, map_time: 8s, reduce_time: 2s, partition_skew: 0.6, map_skew: 0, after: [job13], map_racks: [0, 1, 5, 7]}
  - {name: job44, maps: 37, reducers: 10, shuffle: 10350MB, submit: 40.2s, map_time: 8s, reduce_time: 2s, partition_skew: 0.9, map_skew: 0}
  - {name: job45, maps: 150, reducers: 58, shuffle: 377248MB, submit: 19.4s, map_time: 8s, reduce_time: 2s, partition_skew: 0.9, map_skew: 0.4, map_racks: [0, 1, 2, 6]}
  - {name: job46, maps: 159, reducers: 57, shuffle: 241108MB, submit: 11.7s, map_time: 8s, reduce_time: 2s, partition_skew: 0.6, map_skew: 0.2}
  - {name: job47, maps: 234, reducers: 108, shuffle: 608149MB, submit: 58.9s, map_time: 8s, reduce_time: 2s, partition_skew: 0.3, map_skew: 0, after: [job12]}
  - {name: job48, maps: 228, reducers: 84, shuffle: 576712MB, submit: 56.5s, map_time: 8s, reduce_time: 2s, partition_skew: 0.6, map_skew: 0.4, map_racks: [2, 3, 4, 6]}
  - {name: job49, maps: 33, reducers: 21, shuffle: 24843MB, submit: 1.8s, map_time: 8s, reduce_time: 2s, partition_skew: 0.9, map_skew: 0, after: [job18], reduce_racks: [1, 3, 4, 7]}
events:
  - {at: 0s, link: rack1/spine0, capacity: 25%}
  - {at: 30s, link: rack5/spine2, capacity: 20%}
