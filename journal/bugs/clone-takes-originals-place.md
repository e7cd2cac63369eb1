# A cloned machine spoke as its original, and cancelled its transfers

**Found by** a model that tested joining.

**How it showed.** A machine made from a joined host's image booted under the image's name. In 20 s the original's lease lapsed 43 to 49 times, and the ledger was often `complete` without its 100 acknowledged transfers.

**Cause.** The newest join for a host always won, since a restart looks just like that. Only the host name, read once, told a clone from its original.

**Fix.** A join now says where it comes from: its address, and a digest of the kernel's boot id and the key's directory. A reboot keeps the first, and a new pod the second. A copy differs in both.
The ledger stores this with the host's book, so it outlasts a failover. `Holders` refuses any other process while the holder has a session, and one on another machine until the holder has been away for 120 s, or for 5 s if it has no transfers.
Both ends log the two addresses. This holds with a topology file too.
The roster moves a serving host to another address only for the agent that has its lease. Both machines name the trouble in `status`, and one that has been renamed restarts and joins as new.

Two simpler rules were dropped. "The live session stays" lets the clone win the race after a failover. Going by the address alone would leave every restarted pod without a lease for two minutes.

**Cost.** An agent that is killed while cut off, and restarts within 2 s, waits out the old session. A host that dies with live transfers and reboots with another address works alone until 120 s have passed. A join grows by about 25 bytes.

**Test.** `CopiedAgentTest` and `FaultyHostTest`.
