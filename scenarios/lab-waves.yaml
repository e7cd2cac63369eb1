# Waves of reducers with blocks of 2 to 4 MB, small enough for real processes on one machine.
name: lab-waves
seed: 1
scale: 20
cluster: {racks: 2, hosts_per_rack: 3, disks_per_host: 2, map_slots: 24, reduce_slots: 6}
jobs:
  - {name: first, maps: 72, reducers: 120, shuffle: 22GB, map_time: 2s, reduce_time: 1s, partition_skew: 0.2, map_skew: 0.1}
  - {name: second, maps: 48, reducers: 90, shuffle: 16GB, submit: 5s, map_time: 2s, reduce_time: 1s, map_skew: 0.2}
  - {name: third, maps: 120, reducers: 60, shuffle: 14GB, submit: 10s, map_time: 2s, reduce_time: 1s, partition_skew: 0.4}
