# routers-spark-healthy, with three uplinks at a quarter of their rate. For `demo --fabric kernel`.
name: routers-spark-weak
seed: 1
scale: 64
cluster: {racks: 4, hosts_per_rack: 2, oversubscription: 8, disks_per_host: 2, reduce_slots: 4,
  disk: {rate: 2GB/s, collapsed: 2GB/s, seek: 0.05ms}}
jobs:
  - {name: sort, maps: 32, reducers: 32, shuffle: 24GB}
events:
  - {at: 0s, link: rack0/spine0, capacity: 25%}
  - {at: 0s, link: rack1/spine1, capacity: 25%}
  - {at: 0s, link: rack2/spine2, capacity: 25%}
