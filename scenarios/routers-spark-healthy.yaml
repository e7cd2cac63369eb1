# Real Spark on eight hosts, with uplinks so slow that they set the pace on a small machine. For `demo --fabric kernel`.
name: routers-spark-healthy
seed: 1
scale: 64
cluster: {racks: 4, hosts_per_rack: 2, oversubscription: 8, disks_per_host: 2, reduce_slots: 4,
  disk: {rate: 2GB/s, collapsed: 2GB/s, seek: 0.05ms}}
jobs:
  - {name: sort, maps: 32, reducers: 32, shuffle: 24GB}
