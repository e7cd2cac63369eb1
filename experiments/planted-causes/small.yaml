replicas: 3
network: {spines: 2, nic_mbit_s: 2000, uplink_mbit_s: 333}
hosts:
  - {rack: 0, memory_mb: 800, disks: &d [{count: 2, mb_s: 60}]}
  - {rack: 1, memory_mb: 800, disks: *d}
  - {rack: 2, memory_mb: 800, disks: *d}
