# A reporter, or an agent without `state`, forgot a shut-out at a restart

**Found by** the fix for [stale files at a restart](stale-authority-at-restart.md), model-run, which had admitted it.

**How it showed.** After a restart with the `authority.pem` from before a shut-out, such a node accepted the certificate again.

**Cause.** It had no directory for its record.

**Fix.** It keeps the record beside its key, under its own name. A setting for it would have left the default wrong, and a place in the user's home would be shared by every cluster on the machine.

**Cost.** A new file in that folder.

A folder that is read-only, as `/etc` is under the agent's unit, [needed another fix](read-only-folder-forgets-shut-out.md).

**Test.** `TlsTest.aNodeWithoutADirectoryStillRefusesWhomItHadShutOut`.
