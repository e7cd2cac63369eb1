# The changelog had `doctor` look for a jar that was not installed yet

**Found by** a model-run test, as a lead. It was then shown with the real command.

**How it showed.** On a host with only MapReduce, `doctor` failed because the reducers' jar could not be read. It passed that check once the link had moved.

**Cause.** The new options name a file under `/opt/foreflow`, and the step that moves that link came after `doctor`'s.

**Fix.** The step now installs the archive on that one host first.

**Cost.** None.

**Test.** None, since only the changelog changed.
