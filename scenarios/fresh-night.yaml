# For comparing versions, and never for tuning: two chains of skewed jobs, a stream of small ones, and a weak uplink.
name: fresh-night
seed: 31
scale: 64
cluster: {racks: 4, hosts_per_rack: 4, disks_per_host: 3}
jobs:
  - {name: orders, maps: 64, reducers: 48, shuffle: 34GB, map_time: 2s, reduce_time: 1s, partition_skew: 0.7, map_skew: 0.2}
  - {name: dedupe, maps: 30, reducers: 14, shuffle: 13GB, map_time: 1s, reduce_time: 2s, partition_skew: 0.4, map_racks: [2, 3]}
  - {name: enrich, maps: 40, reducers: 32, shuffle: 19GB, after: [dedupe], map_time: 2s, reduce_time: 1s, partition_skew: 0.8, map_skew: 0.5}
  - {name: counts, maps: 120, reducers: 110, shuffle: 3GB, submit: 4s, map_time: 1s, reduce_time: 1s, partition_skew: 0.3}
  - {name: publish, maps: 20, reducers: 10, shuffle: 5GB, after: [counts], map_time: 1s, reduce_time: 1s, partition_skew: 0.6}
  - {name: adhoc, maps: 9, reducers: 5, shuffle: 900MB, submit: 2s, count: 7, every: 3s, map_time: 1s, reduce_time: 1s, partition_skew: 1.0}
events:
  - {at: 5s, link: rack3/spine1, capacity: 30%}
