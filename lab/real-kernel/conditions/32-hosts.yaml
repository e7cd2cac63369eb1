# 32 hosts like those of `healthy`, in 16 racks, with three controllers. It is for separate machines.
# One switch joins them, since their small packets are too many for machines that also forward them as routers.
replicas: 3
controllers: 3
network: {spines: 0, nic_mbit_s: 2000}
hosts:
  - &reading_ahead {rack: 0, memory_mb: 800, disks: [{count: 3, mb_s: 60}]}
  - &collapsing {rack: 0, memory_mb: 800, disks: [{count: 3, mb_s: 60, firmware: {stream_ahead_kb: 0}}]}
  - {<<: *reading_ahead, rack: 1}
  - {<<: *collapsing, rack: 1}
  - {<<: *reading_ahead, rack: 2}
  - {<<: *collapsing, rack: 2}
  - {<<: *reading_ahead, rack: 3}
  - {<<: *collapsing, rack: 3}
  - {<<: *reading_ahead, rack: 4}
  - {<<: *collapsing, rack: 4}
  - {<<: *reading_ahead, rack: 5}
  - {<<: *collapsing, rack: 5}
  - {<<: *reading_ahead, rack: 6}
  - {<<: *collapsing, rack: 6}
  - {<<: *reading_ahead, rack: 7}
  - {<<: *collapsing, rack: 7}
  - {<<: *reading_ahead, rack: 8}
  - {<<: *collapsing, rack: 8}
  - {<<: *reading_ahead, rack: 9}
  - {<<: *collapsing, rack: 9}
  - {<<: *reading_ahead, rack: 10}
  - {<<: *collapsing, rack: 10}
  - {<<: *reading_ahead, rack: 11}
  - {<<: *collapsing, rack: 11}
  - {<<: *reading_ahead, rack: 12}
  - {<<: *collapsing, rack: 12}
  - {<<: *reading_ahead, rack: 13}
  - {<<: *collapsing, rack: 13}
  - {<<: *reading_ahead, rack: 14}
  - {<<: *collapsing, rack: 14}
  - {<<: *reading_ahead, rack: 15}
  - {<<: *collapsing, rack: 15}
