# Requests that span disks: each of Hadoop's names up to 20 maps, wherever they lie.
name: hadoop-disks
scale: 128
cluster: {racks: 2, hosts_per_rack: 1, spines: 2, disks_per_host: 4, reduce_slots: 11}
jobs:
  - {name: sort, maps: 64, reducers: 20, shuffle: 24GB}
