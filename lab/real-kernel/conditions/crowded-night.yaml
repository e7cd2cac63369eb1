# Two faster disks a host. Other programs take cores and memory, one disk slows, another stalls, and a host is gone briefly.
base: healthy
hosts:
  - &rack {count: 2, rack: 0, memory_mb: 1000, disks: [{count: 2, mb_s: 90}]}
  - {count: 2, rack: 1, memory_mb: 1000, disks: [{count: 2, mb_s: 90, firmware: {stream_ahead_kb: 0}}]}
  - {<<: *rack, rack: 2}
events:
  - {kind: neighbour, at_s: 10, for_s: 70, cores: 2, memory_mb: 300}
  - {kind: slow-disk, at_s: 25, speed: 0.2}
  - {kind: neighbour, at_s: 50, for_s: 60, cores: 3}
  - {kind: stalled-disk, at_s: 70, for_s: 8}
  - {kind: crash, at_s: 95, for_s: 10}
