# Four long fetches from rack 0 to rack 1, each on a connection of its own, so `fetch_wait_max_s` is their longest stall.
# Each spine loses its link to the senders, and later its link to the receivers. For `--fabric kernel`.
name: routers-dead-links
seed: 1
scale: 64
cluster: {racks: 2, hosts_per_rack: 2, disks_per_host: 1, disk: {rate: 2GB/s, collapsed: 2GB/s, seek: 0.05ms}}
jobs:
  - {name: long, maps: 2, reducers: 2, shuffle: 28GB, map_time: 1s, reduce_time: 0s, map_racks: [0], reduce_racks: [1]}
events:
  - {at: 4s, for: 2s, link: rack0/spine0, capacity: 0%}
  - {at: 8s, for: 2s, link: rack0/spine1, capacity: 0%}
  - {at: 12s, for: 2s, link: rack0/spine2, capacity: 0%}
  - {at: 16s, for: 2s, link: rack0/spine3, capacity: 0%}
  - {at: 20s, for: 2s, link: rack1/spine0, capacity: 0%}
  - {at: 24s, for: 2s, link: rack1/spine1, capacity: 0%}
  - {at: 28s, for: 2s, link: rack1/spine2, capacity: 0%}
  - {at: 32s, for: 2s, link: rack1/spine3, capacity: 0%}
