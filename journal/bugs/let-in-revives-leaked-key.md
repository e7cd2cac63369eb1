# Letting a name in revived its leaked key

**Found by** a model that tested joining.

**How it showed.** With the site's certificates, the agent that was still running enrolled its old key again after `--let-in`. Every node admitted that key, and the host's new one found the name taken.

**Cause.** The only record of a shut-out was the state of the host's entry, which `--let-in` erased.

**Fix.** Each shut-out stays in the roster with its keys. `--let-in` lifts it only for the name. See [the decision](../trust-without-clocks.md).

A let-in under 0.3.0 erased the key. An agent tries its old certificate before a token, so the leader bars the key then, if the name has no other yet. A key that comes only with a good token, or that has joined again already, cannot be told from a new one.
The log's earlier entries would tell, but a snapshot drops them. Refusing that key would also keep nobody out, since whoever has a good token can join with a new one.

**Cost.** About 60 bytes of the roster for each shut-out.

**Test.** `WhoMayJoinTest.aShutOutHostJoinsUnderNoOtherOfItsNamesAndItsKeyIsNeverLetIn` and `RosterRulesTest.aKeyThatTheLastReleaseShutOutAndForgotIsBarredOnceItsCertificateIsShown`. `aKeyThat030ShutOutAndForgotIsRefusedWithANewToken` is expected to fail.
