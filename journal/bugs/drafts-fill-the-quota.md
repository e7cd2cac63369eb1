# An unfinished snapshot kept a replica over its quota

**Found by** a model that read the controller.

**How it showed.** In a test, a replica whose leftover drafts passed `quota` failed its first write.

**Cause.** A draft was replaced only by the next of its kind, which such a replica never reached.

**Fix.** A start deletes both kinds of draft.

**Cost.** None known.

**Test.** `DiskStorageTest.snapshotsThatADeadProcessHadBegunDoNotFillAQuota`.
