# What `foreflow demo --framework yarn` runs, and the cluster that `foreflow up --framework yarn` starts.
#
# Each host has a NodeManager with both shuffle services, room for one Spark executor of reduce_slots cores, and room for
# as many small containers. A job with "mapreduce" in its name is Hadoop's sort, and the rest are Spark's. See docs/lab/demos.md.
name: demo
scale: 48
cluster: {racks: 2, hosts_per_rack: 3, spines: 2, disks_per_host: 1, reduce_slots: 4}
jobs:
  - {name: pipeline, maps: 24, reducers: 200, shuffle: 3GB}
  - {name: mapreduce-sort, maps: 12, reducers: 12, shuffle: 6GB}
