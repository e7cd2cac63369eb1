cluster: {racks: 6, hosts_per_rack: 6, nic: 25Gbit/s, reduce_slots: 2, disks_per_host: 2, disk: {rate: 3GB/s, collapsed: 3GB/s, seek: 0.05ms}}
framework: {parallel_fetches: 2}
jobs: [{name: a, count: 4, every: 3s, maps: 36, reducers: 18, shuffle: 200GB, map_time: 1s, reduce_time: 200ms, partition_skew: 0.2}]
