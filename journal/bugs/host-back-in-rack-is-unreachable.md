# A host that had returned to its rack could not be named

**Found by** a model that tested joining.

**How it showed.** `status --host` and `mode --host` exited with 1, and blamed its certificate.

**Cause.** They took the last entry with the name, which was the retired one in the other rack.

**Fix.** They prefer the entry in service, and ignore letter case as `hosts` does. `--all` with no host in service is now an error, where it exited with 0.

**Cost.** None.

**Test.** `CommandsTest.aNameInAnyLetterCaseMeansTheEntryThatIsInService`.
