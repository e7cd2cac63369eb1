# A host with a full disk heeded no shut-out

**Found by** a model that tested joining.

**How it showed.** From the day on which its renewal was due, it admitted a host and an operator that were shut out, and that operator changed its mode.

**Cause.** One thread found the host's rack, asked, saved the answer and only then heeded it. A failure or a hang at any step stopped all. Learning of an operator's shut-out also waited for the thread that reads the node's files.

**Fix.** Saving and finding the address and rack each have a thread, and are tried again at every question. Until a look succeeds, the host keeps the place that the roster has for it. A certificate that cannot be saved is used from memory. `Tls` holds no lock while it reads. A first start waits out a full disk or a failing script, where it exited with 2, and replaces a damaged key.

A host that is renumbered still restarts only once it has saved. It would otherwise come back with its old number, and restart without end.

**Cost.** A first start with no readable token now waits and logs why, where it exited with 2.

**Test.** `FaultyHostTest` and `HungDiskTest` in `common`.
