# A spare record that was removed was not written again while `state` was unreadable

**Found by** a test of [the fix for an unreadable `state`](unreadable-state-forgets-shut-out.md), model-run.

**How it showed.** The spare was removed while the agent ran. After a restart with an older `authority.pem`, a shut-out certificate was admitted.

**Cause.** `AcceptedTrust.save` looked for a lost record only if it could read the usual one. The controller's unit lost the spare too, at each stop, by `PrivateTmp=true`.

**Fix.** A node watches its spare record in either case, and writes it again after two seconds. The unread record is still left alone.
The unit lets the controller write the host's `/tmp` and `/var/tmp`. Its `directory` is no place for the spare, which is needed only when that fails.

**Cost.** Such a node reads the spare four times a second. The controller no longer has a `/tmp` of its own, as the agent has none.

**Test.** `CurrentCertificatesTest.aSpareRecordThatIsCleanedAwayReturnsThoughTheUsualOneCannotBeRead` and `theControllersUnitLetsASpareRecordOutlastAStop`, both seen failing.
The second only reads the unit. `systemd-analyze verify` accepts its settings, but it has not been run under systemd.
