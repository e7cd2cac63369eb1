name: tpch-four
scale: 48
cluster: {racks: 2, hosts_per_rack: 4, spines: 2, disks_per_host: 1, reduce_slots: 4}
jobs:
  - {name: tpch-q8-warm-up, maps: 16, reducers: 32, shuffle: 4800MB}
  - {name: tpch-q14-a, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q8-warm-up]}
  - {name: tpch-q19-a, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q14-a]}
  - {name: tpch-q20-a, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q19-a]}
  - {name: tpch-q8-a, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q20-a]}
  - {name: tpch-q14-b, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q8-a]}
  - {name: tpch-q19-b, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q14-b]}
  - {name: tpch-q20-b, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q19-b]}
  - {name: tpch-q8-b, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q20-b]}
  - {name: tpch-q14-c, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q8-b]}
  - {name: tpch-q19-c, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q14-c]}
  - {name: tpch-q20-c, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q19-c]}
  - {name: tpch-q8-c, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q20-c]}
  - {name: tpch-q14-d, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q8-c]}
  - {name: tpch-q19-d, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q14-d]}
  - {name: tpch-q20-d, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q19-d]}
  - {name: tpch-q8-d, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q20-d]}
