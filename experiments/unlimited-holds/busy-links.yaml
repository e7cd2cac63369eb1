name: busy-links
seed: 4108
cluster: {racks: 2, hosts_per_rack: 8, spines: 2, disks_per_host: 1}
jobs:
  - {name: wide, maps: 32, reducers: 128, shuffle: 400GB, partition_skew: 0.5}
  - {name: mid, count: 20, every: 20s, maps: 32, reducers: 32, shuffle: 20GB, partition_skew: 1}
events:
  - {at: 20s, link: rack1/spine0, background: 95%}
  - {at: 20s, link: rack1/spine1, background: 95%}
