# A node that restarted with an older `authority.pem` let a shut-out host back in

**Found by** the fix for [half a copy](half-copied-authority-readmits.md), model-run, which had admitted it.

**How it showed.** A server that had refused a certificate accepted it after a restart with the file from before the shut-out. The same went for a dropped authority.

**Cause.** What a node had refused was only in its memory.

**Fix.** An agent or controller keeps `accepted-trust.json` in its own directory, and judges the file by it at a start. It starts afresh only if the authority and its own
certificate are both of another cluster, since shut-outs go by name (a rule that was [later replaced](fresh-authority-keeps-old-shut-out.md)). A thread of its own writes the record, so a hung disk holds up no shut-out.

**Cost.** A new file, and up to a second of a start if its disk hangs. To undo a shut-out by an old file, the record must be deleted. An agent without `state`, and a switch's
reporter, have no directory, and [got a record later](no-directory-forgets-shut-out.md). A node whose record cannot be read still cannot tell: it says so and starts, because an agent must serve.

**Test.** `TlsTest.aNodeThatStartsWithAStaleFileStillRefusesWhomItHadShutOut`, and `CurrentCertificatesTest.aStaleFileUndoesNoShutOutAtARestart` with the three after it.
