# Real Hadoop, with the client settings of docs/lab/demos.md, while Foreflow's nodes fail during its shuffle:
#   ./foreflow demo scenarios/hadoop-faults.yaml --framework hadoop --policy foreflow
name: hadoop-faults
scale: 96
cluster: {racks: 2, hosts_per_rack: 2, spines: 2, disks_per_host: 1, reduce_slots: 4}
jobs:
  - {name: sort, maps: 12, reducers: 12, shuffle: 36GB}
events:
  - {at: 28s, for: 1s, kill: rack0/host1/agent}
  - {at: 32s, for: 4s, kill: leader}
  - {at: 38s, for: 4s, kill: spine0}
  - {at: 44s, for: 3s, pause: leader}
  - {at: 50s, for: 10s, pause: rack1/host0/agent}
  - {at: 62s, for: 4s, isolate: controllers}
  - {at: 68s, for: 2s, pause: leaf1}
