# What `foreflow demo` runs. See docs/lab/demos.md.
#
# One disk of nine is slow, and Foreflow is not told. The first job's reads show it, so the later jobs can avoid it.
# The scale keeps the real bytes few, so that the emulated disks set the pace, and not a laptop's cores.
# A job's name says what it is: a sort, a SQL join, or else a grouping. Each executor has reduce_slots cores.
name: demo
scale: 512
cluster: {racks: 1, hosts_per_rack: 3, spines: 1, disks_per_host: 3, reduce_slots: 2}
jobs:
  - {name: group, maps: 72, reducers: 12, shuffle: 5GB}
  - {name: sort, maps: 72, reducers: 12, shuffle: 5GB, after: [group]}
  - {name: regroup, maps: 72, reducers: 12, shuffle: 5GB, after: [sort]}
events:
  - {at: 0s, disk: rack0/host1/disk2, capacity: 10%}
