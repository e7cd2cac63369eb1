# `explain` did not find a MapReduce job by the id that YARN lists

**Found by** a model that tested the answers about nights.

**How it showed.** `explain application_N` exited with 2, and `explain job_N` worked. An id that ends in `_1000` also found the job `_10000`.

**Cause.** The search looked for the text anywhere in the shuffle's own name.

**Fix.** It tries both forms of the id, and takes a last number of four digits or more as whole.

**Cost.** None.

**Test.** `StoriesTest.aJobIsFoundByEitherIdAndNotByAShorterOne`.
