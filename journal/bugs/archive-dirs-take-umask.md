# Under a strict umask, only root could run the unpacked archive

**Found by** the test of the operator's tools, model-run.

**How it showed.** With root's umask at 027, the manual's `tar xzf` left `lib/`, `agent/` and `controller/` at 0750. Both units ended with
"Could not find or load main class", and no reducer could read its jar. In an upgrade from 9b87c53a, the old supervisor took that release, and the host's fetches hung.

**Cause.** The archive had no entries for those directories, so tar made them by the umask. Most files also took their modes from the checkout.

**Fix.** Every directory has an entry, and every mode is given. The manual also has the operator make `/etc/foreflow` and replace
the topology, and now says who must be able to read those.

**Cost.** None.

**Test.** `ReleaseIT.everyFileAndDirectoryHasAnEntryThatAnyoneMayRead`. A checkout and a build under umask 077 gave the same modes, in one trial.
