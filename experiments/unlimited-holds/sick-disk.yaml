name: sick-disk
seed: 4109
scale: 512
cluster: {racks: 2, hosts_per_rack: 1, spines: 2, disks_per_host: 1}
jobs:
  - {name: wide, maps: 2, reducers: 16, shuffle: 4800MB, map_time: 1s, reduce_time: 200ms}
events:
  - {at: 0s, for: 135s, disk: rack0/host0/disk0, capacity: 3%}
  - {at: 60s, for: 2s, kill: leader}
