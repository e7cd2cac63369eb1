# Accuracy of the emulated links and disks

    ./foreflow bench emulation --each 2s [--scale 16]

The benchmark runs real switches and an emulated disk on sockets in one process, with a scenario's default rates divided by
`--scale`. It exits with 1 if a case is off by more than 5%. Rates are of payload, and a disk's include its seeks.

Measured once on an AMD EPYC with 32 vCPUs and 128 GB, while other work kept the load average between 55 and 85, at commit 76d896f3.

| Case | Model at scale 64, MB/s | Error at scale 64 | Error at scale 16 |
|---|---|---|---|
| NIC, sending to 2 hosts | 19.531 | -3.3% | -0.1% |
| NIC, receiving from 2 hosts | 19.531 | +0.2% | 0.0% |
| Uplink, 4 flows | 9.766 | -0.3% | -0.1% |
| One of those 4 | 2.441 | -0.2% | -0.1% |
| Uplink at 25% capacity | 2.441 | -0.2% | -0.1% |
| Uplink under 70% background | 2.930 | -0.2% | +0.1% |
| One flow in a class above 4 others | 9.766 | -0.3% | -0.2% |
| Disk, 1 stream | 2.333 | 0.0% | 0.0% |
| Disk, 4 streams | 2.333 | +0.4% | +0.4% |
| Disk, 5 streams | 1.052 | +0.6% | +0.2% |
| Disk, 6 streams | 0.731 | +0.5% | 0.0% |
| Disk, 8 streams | 0.631 | -0.5% | -0.5% |
| Disk, 1 stream and 7 that the network holds back | 0.631 | -0.5% | -0.5% |
| Disk, 4 streams of 150 kB blocks | 0.260 | -0.1% | -0.1% |
| Disk at 30% capacity | 0.702 | +0.1% | +0.1% |

A switch is one thread. With `--scale 1`, in an earlier run on a busy machine, links of 5 and 10 Gbit/s fell 6% to 85% short, while
disks stayed within 0.6%. Keep a scenario's scaled rates near those above.
