# What `foreflow demo --framework hadoop` runs, and the cluster that `foreflow up --framework hadoop` starts.
#
# A reducer has one request open to each host, so a disk passes its knee of four streams only if more than four
# reducers fetch from it. Each host runs reduce_slots containers of any kind. Every job is a sort. See docs/lab/demos.md.
name: demo
scale: 48
cluster: {racks: 2, hosts_per_rack: 2, spines: 2, disks_per_host: 1, reduce_slots: 5}
jobs:
  - {name: sort, maps: 12, reducers: 16, shuffle: 12GB}
