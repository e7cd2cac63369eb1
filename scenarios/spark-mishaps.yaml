# Spark's own troubles, one after another. Words in a job's name cause them: see docs/lab/demos.md.
#   ./foreflow demo scenarios/spark-mishaps.yaml --conf spark.speculation=true
name: spark-mishaps
scale: 48
cluster: {racks: 2, hosts_per_rack: 2, spines: 2, disks_per_host: 2, reduce_slots: 2}
jobs:
  - {name: flaky, maps: 8, reducers: 16, shuffle: 1GB}
  - {name: straggler, maps: 8, reducers: 16, shuffle: 1GB, after: [flaky]}
  - {name: cancelled, maps: 8, reducers: 16, shuffle: 1GB, after: [straggler]}
  - {name: forgetful, maps: 8, reducers: 16, shuffle: 1GB, after: [cancelled]}
  - {name: crash, maps: 8, reducers: 16, shuffle: 1GB, after: [forgetful]}
  - {name: mostly-empty, maps: 8, reducers: 64, shuffle: 200MB, partition_skew: 5, after: [crash]}
