# `install` took an empty `jvm.options`

**Found by** a model that tested the fixes of `install` and `estimate`.

**How it showed.** A cut copy replaced the sound file, and `install` exited with 0.

**Cause.** [The new sums](install-keeps-cut-copy.md) covered only the code.

**Fix.** They cover every file.

**Cost.** An edited release is refused. JVM options belong in `FOREFLOW_JAVA_OPTS`.

**Test.** `InstallFaultsIT` checks that the archive's sums list that file.
