# Letting a name in revived its leaked key

**Found by** a model that tested joining.

**How it showed.** With the site's certificates, the agent that was still running enrolled its old key again after `--let-in`. Every node admitted that key, and the host's new one found the name taken.

**Cause.** The only record of a shut-out was the state of the host's entry, which `--let-in` erased.

**Fix.** Each shut-out stays in the roster with its keys. `--let-in` lifts it only for the name. See [the decision](../trust-without-clocks.md).

**Cost.** About 60 bytes of the roster for each shut-out. A key that 0.3.0 had already let in is unknown.

**Test.** `WhoMayJoinTest.aShutOutHostJoinsUnderNoOtherOfItsNamesAndItsKeyIsNeverLetIn`.
