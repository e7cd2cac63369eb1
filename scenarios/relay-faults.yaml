# The racks' relays die, pause and are cut off under steady load, once across a failover. Takes about a minute.
name: relay-faults
seed: 1
scale: 128
cluster: {racks: 2, hosts_per_rack: 3, spines: 2, disks_per_host: 2}
jobs:
  - {name: sort, count: 8, every: 5s, maps: 24, reducers: 12, shuffle: 4GB, map_time: 1s, reduce_time: 200ms, partition_skew: 0.5}
events:
  - {at: 3s, for: 2s, kill: rack0/host0/relay}
  - {at: 8s, for: 5s, pause: rack0/host1/relay}
  - {at: 9s, for: 1s, kill: leader}
  - {at: 15s, for: 5s, isolate: rack1/host0/relay}
  - {at: 22s, for: 3s, kill: rack1/host0/relay}
  - {at: 22s, for: 3s, kill: rack1/host1/relay}
  - {at: 30s, for: 2s, kill: rack0/host0}
