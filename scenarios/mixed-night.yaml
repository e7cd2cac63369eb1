# Skewed jobs with large and small blocks, a weak uplink and unseen traffic.
name: mixed-night
seed: 7
scale: 64
cluster: {racks: 3, hosts_per_rack: 5, disks_per_host: 3}
jobs:
  - {name: sessions, maps: 70, reducers: 36, shuffle: 38GB, map_time: 2s, reduce_time: 1s, partition_skew: 0.6, map_skew: 0.3}
  - {name: clicks, maps: 45, reducers: 20, shuffle: 17GB, submit: 1s, map_time: 2s, reduce_time: 1s, partition_skew: 0.9, map_racks: [0, 1]}
  - {name: rollup, maps: 150, reducers: 90, shuffle: 4GB, submit: 2s, map_time: 1s, reduce_time: 1s, partition_skew: 0.4}
  - {name: join, maps: 50, reducers: 25, shuffle: 22GB, after: [clicks], map_time: 2s, reduce_time: 1s, partition_skew: 0.5, map_skew: 0.4}
  - {name: report, maps: 14, reducers: 6, shuffle: 1500MB, submit: 3s, count: 8, every: 2s, map_time: 1s, reduce_time: 1s, partition_skew: 0.8}
events:
  - {at: 0s, link: rack1/spine2, capacity: 40%}
  - {at: 8s, for: 15s, link: rack2/spine0, background: 50%}
