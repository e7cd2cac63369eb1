# A running job was stored as failed, again and again, while YARN was slow

**Found by** a model-run test, as a lead, against a stand-in for YARN. It was then shown on a real controller.

**How it showed.** The listing of all ends timed out, and the other requests took 2.5 s each. A running job was stored as failed for a moment in every round.

**Cause.** A round [has up to three requests](slow-yarn-yields-no-names.md), and their answers counted only after the last. With the pause, that took 12 s.
A job that goes unlisted for 10 s is taken to have failed.

**Fix.** What has been read is stored before each further request.

**Cost.** Up to two more passes over the stored runs in each round, which were not timed. If the two short requests take over 8 s together,
a job that has just ended can still count as failed until its end has been read.

**Test.** `FollowingSourcesTest.aJobThatASlowYarnListsIsNeverMissed`.
