# A node that could not write its record forgot a shut-out at a restart

**Found by** the fix for [nodes without a directory](no-directory-forgets-shut-out.md), model-run, which had admitted it.

**How it showed.** A reporter, or an agent without `state`, had its key in a read-only folder. After a restart with an older `authority.pem`, it admitted a shut-out certificate.

**Cause.** The record had one place. A node whose own directory was full or read-only had the same fault.

**Fix.** Whenever the record cannot be written, it goes to `/var/tmp/foreflow-trust-UID`, under a hash of the key's path. That folder counts only if it is the user's alone.
A start goes by every record that it finds. Refusing to start was rejected, since an agent must serve, and so was the user's home, which system users often lack.
Searching `/var/tmp` for a folder with a random name would let any user slow down an agent's start, by filling it.

**Cost.** Two more looks at the disk at a start. No change of format.

**The rest of it.** A node that could write neither place still forgot, and this file used to call that beyond any fix: such a node starts from the same bytes
as one that never heard of the shut-out. That is true, but it can know that it cannot know. A node now tries a write as it starts, and if neither place takes it,
refuses every TLS peer until a record has been written. An agent still serves, since fetches do not use these certificates, so the objection to refusing a start does not apply.

| Option | Why not |
|---|---|
| Refuse only if there is no record either | A disk that fills up keeps the record from before the shut-out |
| Refuse only once a real write has failed | A peer gets in during the first sync, or for good if the disk hangs. Waiting for that sync would delay every start |
| Have controllers pass shut-outs on | It also covers a lost record, but needs signed lists on the wire, and a node stays open until one answers. It belongs with a roster in the replicated log |

The price is that an agent which restarts while both its `state` and `/var/tmp` are full has no guidance and no status port until there is room.

**What no record can do.** A node whose record is lost, as in a container without a volume, or whose disks become writable again only as it restarts, goes by its
`authority.pem`. If that has gone back too, all that the node stores has, and it is a node that was never told.

**What the log does.** The leader now writes its record into [the roster](../joining.md), and every node adds that to its own. The objections above went with it: the list comes over TLS from a
controller, so it needs no signature, and until it has come the node's ports admit no other host. Operators are admitted once no leader has answered, since that is when they are needed.
So what is left is a node with no controllers at all, and a shut-out *operator* at a node whose files have all gone back while no leader answers.
`JoiningTest.aNodeOfATopologyFileWhoseFilesHaveAllGoneBackStillRefusesWhoeverWasShutOut` fails if either half is removed.

**Why the operator is left.** Refusing every operator until a leader answers would close it. But a sound node has just the same files as one that has gone back, so `mode off` would then fail on every agent
that restarts while the controllers are down. Both earlier releases were more open: at 9b87c53a one old `authority.pem` and a restart admitted every shut-out node for good, and so did old files in 0.2.0.

**Test.** `CurrentCertificatesTest.aNodeThatCannotWriteItsRecordKeepsOneInTheSharedFolderUntilItCan`, and the one after it. They replace a test that was expected to fail,
which had started its nodes without a name, and so with no record at all. `TlsTest.aNodeThatStartsUnableToWriteAnyRecordAdmitsNobodyUntilItCan` has the rest.
