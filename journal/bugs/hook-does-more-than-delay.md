# The hook copied blocks, wrote its log and turned read-ahead off on a server's time

**Found by** a model that read the hook. None was seen in a job.

| Cause | Fix | Test |
|---|---|---|
| To see a call's type, the hook made a `ByteBuffer` of it. Netty copies a call that came in pieces, such as an uploaded block | It reads one byte of a view | `SparkCallsTest` |
| A complaint went to standard error from a server's thread, which a hung disk would stop | A thread of its own writes it, and ends | `GateTest.aComplaintIsNotWrittenByTheServersThread` |
| A DataNode's read-ahead stayed off while a paused agent's lease had lapsed | It is off only under a lease | `GateTest.aStreamIsNotScheduledWhileTheLeaseHasLapsed` |
