# A replay that Spark's classes carry, and that the machine does not pace

## What is Spark's, and what is not

The replay exists to show the product on a night's shape, so the agent must not be able to tell it from Spark. The server
is Spark's `ExternalBlockHandler` and the client its `OneForOneBlockFetcher`; files and log lines have Spark's names. Two
things needed thought.

- **Disks.** A scenario pins each output to a disk, and Spark picks the disk by hashing the file's name. Moving the file
  would break Spark's own resolver. The name holds the task id, which means nothing else, so each map searches a
  thousand ids for one that hashes to its disk. This cannot work for 31 or 62 disks, since the hash is in base 31, and
  those are refused.
- **Connections.** Spark shares one connection between an executor's tasks, which makes a fetch's rate depend on its
  neighbours. The model has independent fetches, so each open fetch gets a connection. A new one each time would leave
  370,000 ports in TIME_WAIT on a night of small blocks, so they are pooled, and the tunnel draws a new flow hash for
  each fetch. Otherwise a connection that hashed well would be free sooner and be reused more, and `stock` would adapt.

Spark's client hands over whole blocks, so `fetch_wait_max_s` comes from a handler in front of its decoder.

## When the machine sets the pace

The first run of lab-night shared 32 cores with a load average near 80. `local` took 95.8 s, about what the simulator
gives (92.6 s), and `foreflow` took 181.5 s against 93.6 s. Both reported `emulation_valid`, with 99.8% or more delivered.

The first guess was that the replay's byte checks, under the quick compiler alone, were too slow. A profile said no: it
was flat in every kind of process. The 107 JVMs used about 10 cores, and 17 in the first seconds, mostly on waking up
with cold caches. Three things came of it.

1. **Packets were the cost.** 9.4 GB went as 2.6 million steered packets. A disk hands over 9.4 kB at a time at scale 64,
   and the scaled chunk was 8 kB, so each slice made two. With a floor of 10 kB a night takes 1.3 to 1.5 million.
2. **The emulation's meters cannot see a crowded machine.** A scaled window is 31 kB. When round trips grow past 13 ms a
   stream no longer fills its disk, so nothing is backlogged and nothing is owed. The report now has `core_wait_share`,
   from the kernel's count of the time that switches were ready with no core.
3. **The product was fragile, and the simulator had not shown it.** The gate ran one stream at full rate and capped the
   others at a trickle, which only works if that one stream can fill the disk. With the caps off the night took 95.1 s.
   Caps are now used only behind long blocks.

The optimising compiler stays off in the lab: a hundred of them at once would take the cores for much of a 90 s night.
Scattered runs turn it on, because only it uses the AES instructions that TLS needs.

Map files are written at the start of a task's compute time and renamed at its end, so writing adds nothing unless it
overruns. `map_late_max_s` is 0 on a quiet machine, and reached 6 s when three nights started on 18 cores.
