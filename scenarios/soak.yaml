# Steady load on eight hosts for five minutes, as the ground for random faults:
#   ./foreflow run scenarios/soak.yaml --policy foreflow --faults 220 --seed 7
name: soak
seed: 1
scale: 256
cluster: {racks: 2, hosts_per_rack: 4, spines: 3}
jobs:
  - {name: wide, count: 30, every: 10s, maps: 32, reducers: 16, shuffle: 8GB, map_time: 1s, reduce_time: 500ms, partition_skew: 0.6, map_skew: 0.2}
  - {name: narrow, count: 60, every: 5s, submit: 2s, maps: 12, reducers: 6, shuffle: 1GB, map_time: 1s, reduce_time: 200ms}
