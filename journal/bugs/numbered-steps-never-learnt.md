# Jobs with a step's number and a counter in their names were never learnt

**Found by** a model that tested the answers about nights.

**How it showed.** `sales_step1_09012027` and two more steps were listed as 15 jobs after five nights.

**Cause.** Once any number told two jobs apart, all of the name's numbers were kept.

**Fix.** `NumberedName` judges each number by itself, and the month in a date such as `09-Jan-2027` too. Rules and `--forget` accept the names that `jobs` then lists. Such an order is stored with a new mark, so that older orders drop no more than they did.

**Cost.** Constant numbers in such names are now listed as `#` too. A replica of 0.3.0 drops nothing for an order with the new mark.

**Test.** `JobNamesTest.onlyTheNumberThatTellsJobsApartIsKept`.
