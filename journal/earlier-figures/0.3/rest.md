# Nodes at rest

These figures are from three controllers and two agents with mutual TLS and the shipped JVM options, over 30 s, on one busy
virtual machine with 32 vCPUs of an AMD EPYC. Memory is the proportional set size.

| Process | Share of one core | Memory |
|---|---|---|
| Agent | 3% | 110 to 130 MB |
| Leader | 16% | 600 to 650 MB |
| Follower | 11% | 600 to 650 MB |

The controllers' memory is from four runs of [`churn.py`](../../../experiments/joining/README.md) with three agents. Once 103 had joined, it was 660 to 760 MB.
The heap grows ahead of need: 384 MB, and 1.2 MB for each host, or what is live and room for storms, up to 3 GB. That room is at most 200 MB up to 100 hosts, and rises to twice what is live. What a leader remembers for the live page takes up to 150 MB more.
An agent also [keeps about 210 MB of Java and jars](../../../docs/internals/agent.md#a-saturated-disk) in the page cache.
