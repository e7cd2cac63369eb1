# The same file on every node. A host's number is its place in the list, so add hosts at the end, and mark one that leaves
# `retired: true`. `foreflow topology` writes this file from Hadoop's topology table.
spines: 4
nic: 10Gbit/s
uplink: 33Gbit/s
hosts:
  - {name: worker0, address: 192.0.2.10, rack: 0}
  - {name: worker1, address: 192.0.2.11, rack: 0}
  - {name: worker2, address: 192.0.2.20, rack: 1}
  - {name: worker3, address: 192.0.2.21, rack: 1}
