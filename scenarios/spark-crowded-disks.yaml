# The cluster that `foreflow up` starts, with jobs for `foreflow demo` in which crowded disks are the limit.
#
# Spark reads one block at a time on each connection, so a disk passes its knee of four streams only if more than
# four other executors fetch from it: hence eight hosts. Each executor has reduce_slots cores.
# A job's name says what it is: a sort, a SQL join, or else a grouping. See docs/lab/demos.md.
name: crowded-disks
scale: 48
cluster: {racks: 2, hosts_per_rack: 4, spines: 2, disks_per_host: 1, reduce_slots: 4}
jobs:
  - {name: sort, maps: 24, reducers: 32, shuffle: 7GB}
  - {name: skewed-join, maps: 16, reducers: 24, shuffle: 3GB, partition_skew: 1}
  - {name: group, maps: 16, reducers: 16, shuffle: 2GB, partition_skew: 0.3}
  # 12,000 blocks of 60 kB, where seeks are the limit. It runs alone, so that its own time can be compared.
  - {name: small-blocks, maps: 64, reducers: 192, shuffle: 700MB, after: [sort, skewed-join, group]}
