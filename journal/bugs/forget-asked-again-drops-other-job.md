# A `--forget` that was asked again dropped another job's runs

**Found by** the test of the controller's fixes, model-run.

**How it showed.** `jobs` listed `load 1` and `load #`, whose name has a date. `--forget 'load #'` rightly dropped the second. Asked again, as an
[unclear answer](forget-fails-on-deposed-leader.md) advises, it dropped all five runs of `load 1`.

**Cause.** [Whether `#` stands for any number](forget-masked-name-drops-others.md) was worked out from the stored runs. The first order dropped the runs that told `load 1` apart.

**Fix.** While an order stands that left the numbered jobs out, the same pattern leaves them out again.

**Cost.** The job that is left is then listed as `load #`, but goes only by `'load 1'` or `'load *'`. An order stands until 1,000 others follow it. [A restore](restore-drops-orders-to-forget.md) keeps that meaning.

**Test.** `StoredRunsTest.forgettingADatedJobAgainKeepsAnotherJobOfThatPattern`, seen failing.
