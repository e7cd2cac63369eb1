# A restore did nothing until the controller was restarted

**Found by** a model that tested backup and restore.

**How it showed.** The saved file was added to `jobs.sources`, as the manual asks. None of its 15 runs came back, and the log said nothing.

**Cause.** Of a changed settings file, only the job rules were taken up.

**Fix.** The sources are taken up too, with their tags and credentials. The log says that other settings need a restart. A file that is refused now also shows in `forecast` and `night`.

**Cost.** None.

**Test.** `FollowingSourcesTest.aSavedLogThatIsAddedToTheSourcesComesBackWithNoRestart` and `ReloadedJobSetupTest`.
