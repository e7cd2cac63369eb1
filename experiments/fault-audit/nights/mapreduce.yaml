# The cluster for mapreduce.py, which submits jobs of its own.
name: mapreduce
scale: 48
cluster: {racks: 2, hosts_per_rack: 2, spines: 2, disks_per_host: 2, reduce_slots: 4, agent_memory: 2GB}
jobs:
  - {name: unused, maps: 12, reducers: 12, shuffle: 12GB}
