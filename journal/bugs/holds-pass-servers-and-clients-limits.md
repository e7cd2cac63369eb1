# Holds could pass limits of Hadoop's servers and clients

**Found by** models that read the hook beside Hadoop's and Tez's source. None was seen in a job.

| Cause | Fix | Test |
|---|---|---|
| Tez's asynchronous fetcher gives a whole request 60 s, whatever bytes come | The hook knows it by its `User-Agent`, and holds none of its replies | `HadoopIT.noReplyIsHeldTowardsItsClientsDeadlineOrTheServersLimitOnConnections` |
| Held replies keep connections, which count towards `mapreduce.shuffle.max.connections` | Nothing is held beyond half of it | The same |
| Held reads keep threads, which count towards `dfs.datanode.max.transfer.threads` | Nothing is held beyond half of it | `DataNodeIT.noReadIsHeldWhileTheDataNodeIsShortOfThreads` |
| A header has bytes for 160 s of signs of life, and a hold could last 170 | The reply goes when no sign is left | `GateTest.aReplyGoesWhenItsHeaderHasNoByteLeftForASignOfLife` |

The cost: such fetchers, and servers that run near those limits, are not paced.
