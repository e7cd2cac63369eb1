# A late mount damaged a replica's log

**Found by** a model that tested passing faults.

**How it showed.** A controller started before its disk was mounted, and ran on after the mount. After 40 MB of log, every later start said that the log was damaged.

**Cause.** It kept its open files in the hidden directory, and made new ones by their paths, over those of the real one.

**Fix.** Before each use of a path, and once a second, it checks that `lock` is still the file that it locked. If not, it exits with 1, and is started on the real directory, which catches up as any old one does.

**Cost.** An idle replica whose directory is away for a moment now restarts, as a busy one did.

**Test.** `LateMountTest`.
