name: huge-blocks
seed: 4107
cluster: {racks: 2, hosts_per_rack: 8, spines: 2, disks_per_host: 1}
jobs:
  - {name: wide, maps: 32, reducers: 128, shuffle: 1TB, partition_skew: 1}
