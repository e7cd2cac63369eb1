# `explain` printed a stack trace against a leader of 32c34be

**Found by** an earlier test of upgrades as a lead, and shown with a controller of that release, model-run.

**How it showed.** It ended with Jackson's `UnrecognizedPropertyException`.

**Cause.** That release's `/api/shuffles` has other fields, and no command expected an answer that it could not read.

**Fix.** Every command that asks the leader says that it cannot read the answer, and to use the command of the leader's release. Reading the old fields would be code only for an old program.

**Cost.** None.

**Test.** `LeaderOptionsTest.saysThatAnAnswerItCannotReadMayBeOfAnotherRelease`, which was seen to fail without it.
