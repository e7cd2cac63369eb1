# Changing certificates while jobs run

## The problem

At 32c34be certificates were read once, lasted two years, and were all made on one day. Nothing warned of their end. When a
controller with an expired certificate restarted, one peer logged 5 MB of stack traces in 20 s, and no log named the file.
`doctor` judged by rules of its own: it passed a key from another pair, and failed a working file of two authorities.

## Choices

**Reload or restart.** A rolling restart needs no code, but changing the authority is three rounds of it, on every host. Nodes
read their three small files every two seconds. Watching for events would miss a symbolic link that is swapped, which is how
many secret stores deliver files. A copy is never atomic across two files, so a set is adopted only if it is consistent.

**Where the shut-out list lives.**

| Option | Why not, or why |
|---|---|
| Node names in the topology | The host could never come back under its name while the stolen certificate is valid |
| A new file and setting | Every existing node's settings would have to change before the first emergency |
| A list replicated by the controllers | Agents' status ports would not learn it while they have no leader |
| **A CRL appended to `authority.pem`** | Every node has that file already, and other TLS clients accept it |

A renewed node has several valid certificates, so the authority keeps the ones that it replaces, and shuts out all of them.

**Where it is checked.** A trust manager is the usual place. But a resumed TLS session does not ask it, and neither does a
connection that is already open, which is exactly the stolen host's. A handler behind the TLS handler judges the peer after
each handshake and after each reload, and passes no byte until it has.

**Expiry closes nothing.** Closing connections at the instant of expiry would turn a forgotten renewal into a cluster-wide
event in the middle of a night. For the same reason an agent starts with an expired certificate, and only logs it.

**Files are replaced atomically and synced**, since a renewal that is interrupted must not leave half a key. For 2,400 hosts
that took `certs` from 8 s to 17 s, in one run each on a busy machine.

**`doctor` shakes hands.** Three files from a foreign authority are consistent among themselves, so no local check can find
them. In TLS 1.3 the client's handshake ends before the server has judged it, so `doctor` waits half a second for a close.
