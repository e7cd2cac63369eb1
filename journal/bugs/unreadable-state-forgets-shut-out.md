# A node that could not read its record forgot a shut-out at a restart

**Found by** the test of the [spare record](read-only-folder-forgets-shut-out.md), model-run.

**How it showed.** An agent's `state` was root's, with mode 700. The agent started with a shut-out, recorded it nowhere, and admitted the certificate after a restart with an older `authority.pem`.

**Cause.** An unread record may refuse more than the node knows to, so nothing was written until a later change. That held back the spare record too.

**Fix.** While the record is unread, the node writes the spare one at once, merged with what is there.

**Cost.** A file in `/var/tmp`. The controller's unit erased it at each stop, until [a later fix](cleaned-spare-not-written-again.md).

**Test.** `TlsTest.aNodeThatCannotWriteOrReadItsRecordStillRefusesWhomItHadShutOut`, and `CurrentCertificatesTest.aRecordThatCannotBeReadGivesWayOnlyToAChange`.
