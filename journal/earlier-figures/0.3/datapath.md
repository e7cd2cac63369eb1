# The agent's data path

    ./foreflow bench datapath --each 3s --repeat 3

This runs two of Spark 4.3's own shuffle servers and its client over loopback, with the files in memory. One server has [the hook](../../../docs/hook.md). Its agent has
default settings and JVM options, no controller, and two cores. Block sizes vary from half to one and a half times the mean, and a warm-up of the
same length checks every byte.

These are three rounds at commit a52c3175, on 30 vCPUs of an otherwise quiet virtual machine, with BBR. Each cell gives the median and the range.
By the medians, the hooked server has at least 96% of the plain one's speed at every size.

| | Plain | With the hook | The agent's cores |
|---|---|---|---|
| 8 MB blocks on 8 connections, GB/s | 12.4 (11.2 to 12.7) | 12.0 (11.6 to 13.8) | 0.18 |
| 100 kB blocks on 16 connections, GB/s | 14.3 (12.7 to 14.6) | 13.8 (12.2 to 13.9) | 0.50 |
| 10 kB blocks on 32 connections, fetches/s | 202,000 (177,000 to 207,000) | 194,000 (180,000 to 207,000) | 0.60 |
| One 10 kB fetch at a time, median in ms | 0.20 (0.20 to 0.22) | 0.20 (0.20 to 0.21) | 0.13 |

The agent's peak resident memory was 118 to 178 MB. Since the files are cached, [the hook holds nothing](../../../docs/internals/agent.md#when-everything-is-cached). A hold
adds about 0.15 ms to a fetch.

The proxy of release 0.2.0 carried 3.2 GB/s of large blocks and 1.6 GB/s of 100 kB ones, where direct gave 12.1 and 4.4, and took 0.61 ms for one small fetch against 0.26.
Those are medians of three runs of this benchmark at commit 94778937 or before, on 8 vCPUs with CUBIC.

[Spark on separate machines](real-kernel.md#results) has what a whole cached job loses.
