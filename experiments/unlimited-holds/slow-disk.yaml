name: slow-disk
seed: 4106
cluster: {racks: 2, hosts_per_rack: 8, spines: 2, disks_per_host: 1}
jobs:
  - {name: wide, maps: 16, reducers: 64, shuffle: 1TB, partition_skew: 0.2}
events:
  - {at: 20s, disk: rack0/host0/disk0, capacity: 10%}
