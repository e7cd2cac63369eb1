# The TPC-H queries that shuffle too little to gain anything, three times each, to see whether they lose.
#   ./foreflow demo scenarios/spark-tpch-short.yaml --policy stock,foreflow --repeat 4
name: tpch-short
scale: 48
cluster: {racks: 2, hosts_per_rack: 4, spines: 2, disks_per_host: 1, reduce_slots: 4}
jobs:
  - {name: tpch-q8-warm-up, maps: 16, reducers: 32, shuffle: 4800MB}
  - {name: tpch-q1-a, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q8-warm-up]}
  - {name: tpch-q2-a, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q1-a]}
  - {name: tpch-q6-a, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q2-a]}
  - {name: tpch-q8-a, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q6-a]}
  - {name: tpch-q11-a, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q8-a]}
  - {name: tpch-q12-a, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q11-a]}
  - {name: tpch-q14-a, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q12-a]}
  - {name: tpch-q15-a, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q14-a]}
  - {name: tpch-q19-a, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q15-a]}
  - {name: tpch-q20-a, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q19-a]}
  - {name: tpch-q1-b, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q20-a]}
  - {name: tpch-q2-b, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q1-b]}
  - {name: tpch-q6-b, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q2-b]}
  - {name: tpch-q8-b, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q6-b]}
  - {name: tpch-q11-b, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q8-b]}
  - {name: tpch-q12-b, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q11-b]}
  - {name: tpch-q14-b, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q12-b]}
  - {name: tpch-q15-b, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q14-b]}
  - {name: tpch-q19-b, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q15-b]}
  - {name: tpch-q20-b, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q19-b]}
  - {name: tpch-q1-c, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q20-b]}
  - {name: tpch-q2-c, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q1-c]}
  - {name: tpch-q6-c, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q2-c]}
  - {name: tpch-q8-c, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q6-c]}
  - {name: tpch-q11-c, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q8-c]}
  - {name: tpch-q12-c, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q11-c]}
  - {name: tpch-q14-c, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q12-c]}
  - {name: tpch-q15-c, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q14-c]}
  - {name: tpch-q19-c, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q15-c]}
  - {name: tpch-q20-c, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q19-c]}
