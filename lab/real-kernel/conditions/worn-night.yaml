# Four slower disks a host. Two are worn from the start and a third fails later, beside a backup and an ingest.
base: healthy
hosts:
  - &rack {count: 2, rack: 0, memory_mb: 700, disks: [{count: 4, mb_s: 45}]}
  - {<<: *rack, rack: 1}
  - {count: 2, rack: 2, memory_mb: 700, disks: [{count: 4, mb_s: 45, firmware: {stream_ahead_kb: 0}}]}
events:
  - {kind: slow-disk, at_s: 0, speed: 0.5}
  - {kind: slow-disk, at_s: 0, speed: 0.3}
  - {kind: hdfs-read, at_s: 0, mb_s: 20}
  - {kind: hdfs-write, at_s: 20, for_s: 60, mb_s: 5}
  - {kind: killed-executor, at_s: 40}
  - {kind: slow-disk, at_s: 65, speed: 0.15}
