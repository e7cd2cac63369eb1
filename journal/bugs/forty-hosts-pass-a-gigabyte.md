# The leader of 40 hosts passed 1 GB

**Found by** a model that tested the core.

**How it showed.** With 4.8 million live transfers, the leader of 0.3.0 took 1.2 to 1.7 GB, with 237 MB live in its heap.

**Cause.** The heap was grown to three times what a collection left, which suits only a large cluster's storms. A snapshot's garbage grew it further, and it never shrinks.

**Fix.** Up to 100 hosts, the heap gets 200 MB beyond what is live. Snapshots wait for the collector when it is nearly full. Memory that the C library has freed is returned, which was 69 MB in one process.

| The largest of three controllers, one run each on an overloaded machine | Before | After |
|---|---|---|
| 40 real agents, 4.8 million live | 1,061 MB | 814 MB |
| `bench storm --hosts 100 --live 12500000`, with unplanned failovers | Over 1,600 MB | 1,063 MB, without that last change |
| The same in larger storms, on four cores, with one handover, as it reached that many | Not run | 881 MB |

**Cost.** A small cluster's controller collects more often with millions live. A snapshot can take longer.

**Test.** `HeapNeedTest`.
