# The manual did not say that `--forget` is final

**Found by** a model-run test, as a lead. It was then shown on a real controller.

**How it showed.** A `runs.txt` that was saved before a `--forget` did not bring the run back.

**Cause.** That is by design: the order is stored, or else the ResourceManager would list the runs again. The manual promised no undoing, but a reader could take the file for a backup.

**Fix.** The manual says so.

**Cost.** None.

**Test.** None, since only the manual changed.
