# lab-small-blocks with every rate a third and every time three times as long, so that one machine can keep up.
name: lab-small-blocks-slow
seed: 1
scale: 16
cluster:
  racks: 3
  hosts_per_rack: 4
  nic: 3.333Gbit/s
  disk: {rate: 50MB/s, collapsed: 13.33MB/s, seek: 24ms}
framework: {launch_delay: 36ms}
jobs:
  - {name: job0, maps: 474, reducers: 138, shuffle: 11451MB, submit: 7.2s, map_time: 3s, reduce_time: 3s, partition_skew: 0.4, map_skew: 0.2}
  - {name: job1, maps: 638, reducers: 149, shuffle: 16699MB, submit: 5.7s, map_time: 3s, reduce_time: 3s, partition_skew: 0.4, map_skew: 0.2}
  - {name: job2, maps: 472, reducers: 220, shuffle: 19447MB, submit: 9.9s, map_time: 3s, reduce_time: 3s, partition_skew: 0.2, map_skew: 0.2}
  - {name: job3, maps: 550, reducers: 195, shuffle: 14727MB, submit: 1.8s, map_time: 3s, reduce_time: 3s, partition_skew: 0.4, map_skew: 0.2}
