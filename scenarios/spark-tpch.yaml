# TPC-H's 22 queries, one after another. For these jobs `shuffle` is the size of the database: scale factor 0.1 after
# `scale`. Every policy's answers must equal those of the warm-up, which runs without Foreflow.
#   ./foreflow demo scenarios/spark-tpch.yaml --repeat 3
name: tpch
scale: 48
cluster: {racks: 2, hosts_per_rack: 4, spines: 2, disks_per_host: 1, reduce_slots: 4}
jobs:
  # Each policy's switches, disks and agents are new JVMs, whose first query pays for compiling them.
  - {name: tpch-q8-warm-up, maps: 16, reducers: 32, shuffle: 4800MB}
  - {name: tpch-q1, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q8-warm-up]}
  - {name: tpch-q2, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q1]}
  - {name: tpch-q3, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q2]}
  - {name: tpch-q4, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q3]}
  - {name: tpch-q5, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q4]}
  - {name: tpch-q6, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q5]}
  - {name: tpch-q7, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q6]}
  - {name: tpch-q8, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q7]}
  - {name: tpch-q9, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q8]}
  - {name: tpch-q10, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q9]}
  - {name: tpch-q11, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q10]}
  - {name: tpch-q12, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q11]}
  - {name: tpch-q13, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q12]}
  - {name: tpch-q14, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q13]}
  - {name: tpch-q15, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q14]}
  - {name: tpch-q16, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q15]}
  - {name: tpch-q17, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q16]}
  - {name: tpch-q18, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q17]}
  - {name: tpch-q19, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q18]}
  - {name: tpch-q20, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q19]}
  - {name: tpch-q21, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q20]}
  - {name: tpch-q22, maps: 16, reducers: 32, shuffle: 4800MB, after: [tpch-q21]}
