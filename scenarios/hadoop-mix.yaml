# Skewed jobs of three sizes that share the disks, with early reducers.
name: hadoop-mix
seed: 7
scale: 96
cluster: {racks: 3, hosts_per_rack: 1, spines: 2, disks_per_host: 1, reduce_slots: 12}
framework: {slowstart: 0.5}
jobs:
  - {name: large, maps: 12, reducers: 14, shuffle: 12GB, partition_skew: 0.7}
  - {name: medium, maps: 6, reducers: 6, shuffle: 3GB, partition_skew: 1, submit: 8s}
  - {name: small, maps: 3, reducers: 3, shuffle: 600MB, submit: 16s}
