# Small blocks that are hard to read ahead: heavy skew, early reducers that compute for long, a job whose reducers have
# few slots, and a stream of tiny jobs and a large-block job on the same disks.
name: small-blocks-mixed
cluster: {racks: 4, hosts_per_rack: 5, disks_per_host: 3, map_slots: 24}
framework: {slowstart: 0.6}
jobs:
  - {name: skewed, maps: 400, reducers: 300, shuffle: 24GB, map_time: 1s, reduce_time: 4s, partition_skew: 0.9, map_skew: 0.7}
  - {name: narrow, maps: 300, reducers: 200, shuffle: 3GB, map_time: 1s, reduce_time: 2s, reduce_racks: [1], submit: 2s}
  - {name: wide, maps: 240, reducers: 240, shuffle: 30GB, map_time: 1s, reduce_time: 1s, partition_skew: 0.3, submit: 3s}
  - {name: large, maps: 40, reducers: 20, shuffle: 40GB, map_time: 2s, reduce_time: 1s, submit: 5s}
  - {name: tiny, maps: 20, reducers: 4, shuffle: 8MB, map_time: 1s, reduce_time: 1s, count: 15, every: 2s}
