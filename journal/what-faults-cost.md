# What faults cost at a night's peak

The audits show that faults cost no answer and no job. They ran small jobs on a shared machine, so they say little about time. With the proxy, a host's fault took the slowest 1% of fetches from about 0.1 s to 4 to 6 s.
Nobody had measured the hook's cost on a night that loads its disks, or set it beside plain Spark under the same fault.

## The questions for separate machines

On one machine, six workers share a kernel and a page cache. A worker that is lost there leaves its executors' memory and its part of the cache to the others, and the agents' view of memory is a file that the benchmark writes.
So only separate machines can answer these:

1. **When a host is lost at the peak, does Foreflow's night end later than plain Spark's under the same loss, and are its slowest fetches slower?**
2. **With every agent and controller dead, at the peak or from the start, is the night longer than plain Spark's?**
3. **Is the time that the agents reckon to have saved near the difference between `observe` and `active`,** on disks that are capped in operations and on hosts with their own caches?

The smallest rig that answers them is the night's own: a master and six workers of 4 cores.

The same rig is needed once more for the release's code, since the manual's figures for separate machines are of three older builds: **what does that code gain there, in turn with the tuned rival and with 0.2.0?**
