# Giving back the roster

**Problem.** Hosts [gave back shut-outs and voidings](trust-without-clocks.md#a-shut-out-that-is-lost-with-the-log) after a lost log, but not who had belonged. So hosts were [renumbered](bugs/forgotten-host-is-renumbered.md),
one with an old certificate was [kept out](bugs/host-off-at-shut-out-never-rejoins.md), and [a stranger stayed](bugs/stranger-stays-after-lost-log.md). Only the row in bold was built.

| Option | Verdict |
|---|---|
| Admit any host's certificate that no shut-out names | A stranger who was retired and forgotten could return after a voiding |
| Give each host the number in its certificate | The numbers below it would need entries, and nobody knows their racks |
| **The leader signs each version of the roster, and any host gives its copy back** | It mends all three |

A copy is about 100 bytes a host, so 2,400 hosts must not all send theirs. A question has five counts that never fall: hosts, changes of keys, the last voiding, let-ins and revoked certificates. The leader asks for a copy only if one exceeds its own.
The leader signs once for each change, and each answer grows by about 72 bytes. A copy over 2 MiB is not sent, and one from a leader of 0.3.0 has no signature. Those hosts join again by their certificates alone.

Restored hosts are listed as retired until they ask. Listing them as serving would let an old copy hold a name against the key that has it now.

## What no design mends

An empty log is also a new cluster's. Until a host with a copy asks, the leader has the same inputs in both cases, and a new cluster must admit its first host at once. So a voided token works until then, and with it any key.
Making the leader wait would delay every installation, and would only move the limit, since the hosts may be off for longer.

A new host that joins in those seconds takes number 0 and rack 0. Either it or the host that had them must then take another, and an agent does that only by a restart.
The seeded test showed a second way, in 12 of 300 seeds: two copies can disagree about a number that has changed hands, or a host that has had two.
