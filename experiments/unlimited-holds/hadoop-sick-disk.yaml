name: hadoop-sick-disk
seed: 4111
scale: 512
cluster: {racks: 2, hosts_per_rack: 1, spines: 2, disks_per_host: 1, reduce_slots: 4}
jobs:
  - {name: sort, maps: 2, reducers: 7, shuffle: 7GB}
events:
  - {at: 0s, for: 235s, disk: rack0/host0/disk0, capacity: 1%}
