# Logged reducers were bounded by count

**Found by** a model that read the controller.

**How it showed.** Only in a test: four million were taken even if each had an entry of its own. By the sizes of their objects that is 1.6 GB, where 70 MB were meant.

**Cause.** The bound left out what each batch costs.

**Fix.** It counts bytes.

**Cost.** With few reducers to an entry, holders state destinations themselves sooner.

**Test.** `LoggedReducersTest`.
