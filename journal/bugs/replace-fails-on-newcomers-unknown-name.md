# Without TLS, `replica replace` failed on a name that only the newcomer knew

**Found by** the test of the controller's fixes, model-run.

**How it showed.** The newcomer listed its peers by names that the operator could not look up. A correct command, with IP addresses, was refused for want of TLS.

**Cause.** Since 04f0aaa8, [the command also asks the newcomer's peers](replace-moves-wrong-cluster.md). Without certificates, a call to a name that is not known to be loopback throws.

**Fix.** Such a peer is passed over, like one that does not answer. An address in `--peers` is still refused.

**Cost.** The check for two clusters learns nothing from that peer.

**Test.** `NameTakeoverTest.replacePassesOverANameOfTheNewcomersThatTheOperatorCannotLookUp`, which was seen to fail without the fix.
