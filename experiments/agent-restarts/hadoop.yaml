# Agents are killed while Hadoop's replies are under way.
name: hadoop-restarts
scale: 96
cluster: {racks: 2, hosts_per_rack: 1, spines: 2, disks_per_host: 1, reduce_slots: 4}
jobs:
  - {name: sort, maps: 12, reducers: 6, shuffle: 24GB}
events:
  - {at: 30s, kill: rack0/host0/agent}
  - {at: 38s, kill: rack1/host0/agent}
  - {at: 47s, kill: rack0/host0/agent}
  - {at: 55s, kill: rack1/host0/agent}
  - {at: 64s, kill: rack0/host0/agent}
  - {at: 72s, kill: rack1/host0/agent}
