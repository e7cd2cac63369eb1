# An original waits for a copy that has left

**Found by** a model that tested the fixes to joining.

**How it showed.** A copy booted while its original was off, and served under that name even after it had been renamed. When the original booted, the copy joined as new, but the original had no lease for 143 s, and `mode --all` could not reach it.

**Cause.** An agent acts on its renaming only after a rivalry or a refusal. The copy's ended process then [keeps the place and the address](rebooted-host-taken-for-clone.md) for 120 s.

**Fix.** None yet. It is a [known issue](../../docs/known-issues.md).

**Test.** None yet.
