# A host that was shut out stayed its rack's relay

**Found by** a model that tested joining.

**How it showed.** 75 s after they had heard of the shut-out, three of three hosts still had their sessions through that host, and lost their leases when it was unplugged.

**Cause.** An agent kept a connection for as long as its former relay ran, and counted on that relay's host to stop it.

**Fix.** An agent leaves a relay as soon as its topology no longer names it.

**Cost.** A host whose relay goes on serving another part of a rack that has been split now loses its lease for a moment.

**Test.** `RelayTest.anAgentLeavesAFormerRelayThoughItRunsOn`.
