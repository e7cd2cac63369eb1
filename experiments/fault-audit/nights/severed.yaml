# A rack is cut off for 12 s, twice, while every job has reducers both there and elsewhere that queue at the same few disks.
name: severed
seed: 8104
scale: 256
cluster: {racks: 3, hosts_per_rack: 3, spines: 2, disks_per_host: 1, agent_memory: 200MB, reduce_slots: 24}
jobs:
  - {name: early, count: 8, every: 100ms, maps: 6, reducers: 12, shuffle: 900MB, map_time: 200ms, reduce_time: 50ms, map_racks: [0], reduce_racks: [1, 2]}
  - {name: late, count: 8, every: 100ms, submit: 30s, maps: 3, reducers: 6, shuffle: 900MB, map_time: 200ms, reduce_time: 50ms, map_racks: [0], reduce_racks: [1, 2]}
events:
  - {at: 3s, for: 12s, isolate: leaf2}
  - {at: 33s, for: 12s, isolate: leaf2}
