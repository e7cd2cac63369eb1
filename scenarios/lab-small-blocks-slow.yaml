# lab-small-blocks with every rate halved and every time doubled, so that one machine can keep up.
name: lab-small-blocks-slow
seed: 1
scale: 16
cluster:
  racks: 3
  hosts_per_rack: 4
  nic: 5Gbit/s
  disk: {rate: 75MB/s, collapsed: 20MB/s, seek: 16ms}
framework: {launch_delay: 24ms}
jobs:
  - {name: job0, maps: 474, reducers: 138, shuffle: 11451MB, submit: 4.8s, map_time: 2s, reduce_time: 2s, partition_skew: 0.4, map_skew: 0.2}
  - {name: job1, maps: 638, reducers: 149, shuffle: 16699MB, submit: 3.8s, map_time: 2s, reduce_time: 2s, partition_skew: 0.4, map_skew: 0.2}
  - {name: job2, maps: 472, reducers: 220, shuffle: 19447MB, submit: 6.6s, map_time: 2s, reduce_time: 2s, partition_skew: 0.2, map_skew: 0.2}
  - {name: job3, maps: 550, reducers: 195, shuffle: 14727MB, submit: 1.2s, map_time: 2s, reduce_time: 2s, partition_skew: 0.4, map_skew: 0.2}
