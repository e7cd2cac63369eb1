# `--forget 'load #'` also dropped the runs of `load 1` and `load 2`

**Found by** a tester's lead, and then shown by a test, model-run.

**How it showed.** `jobs` listed three jobs: `load 1`, `load 2`, and `load #`, whose name has a date. Forgetting the last by its listed name dropped all three.

**Cause.** A `#` matched any number, also where the numbers tell jobs apart and so are not masked.

**Fix.** If what has been learnt tells such jobs apart, the order is stored in a form whose `#` matches only what is always masked, such as a date. `'load *'` drops all three.
A job rule's `#` still matches any number, since a rule must not change its meaning with what is learnt, and deletes nothing.

**Cost.** A replica of 9b87c53a takes that form to match nothing, and keeps the job's runs.

**Test.** `StoredRunsTest.forgettingAJobByItsMaskedNameKeepsThoseThatItsNumbersTellApart`, seen failing. `aJobThatIsNumberedAfreshEachNightIsForgottenWhole` guards the other side.
