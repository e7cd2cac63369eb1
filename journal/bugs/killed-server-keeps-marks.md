# A killed server's sockets keep their marks

**Found by** a model that tested steering.

**How it showed.** With slow readers and send buffers of 4 MB, a killed shuffle server's sockets sent marked packets for 8.4 and 12.2 s after the controller died.

**Cause.** Only code in the server's process takes a mark off, and the kernel goes on sending what a dead process's socket holds.

**Fix.** [The kernel clears a mark that the agent no longer renews](../expiring-marks.md). That covers a paused server too. The case then had no late packet.

**Cost.** A host that steers needs nftables, and a script that root runs.

**Test.** `MarkExpiryTest` pauses and kills a process that is both server and agent, and looks at its packets 200 ms later. It replaces `LastMarksIT.aPausedServersSocketLosesItsMark`,
which allowed 1 s and looked at the socket's option. That option still holds the mark, but no packet does.
