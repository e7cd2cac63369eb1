# A killed server's sockets keep their marks

**Found by** a model that tested steering.

**How it showed.** With slow readers and send buffers of 4 MB, a killed shuffle server's sockets sent marked packets for 8.4 and 12.2 s after the controller died.

**Cause.** Only code in the server's process takes a mark off, and the kernel goes on sending what a dead process's socket holds.

**Fix.** None. It is open.

**Test.** None yet.
