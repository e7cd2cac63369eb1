replicas: 2
controllers: 3
network: {spines: 4, nic_mbit_s: 2000, uplink_mbit_s: 200}
hosts:
  - {rack: 0, memory_mb: 800, disks: [{count: 3, mb_s: 60}]}
  - {rack: 1, memory_mb: 800, disks: [{count: 3, mb_s: 60}]}
  - {rack: 2, memory_mb: 800, disks: [{count: 3, mb_s: 60}]}
