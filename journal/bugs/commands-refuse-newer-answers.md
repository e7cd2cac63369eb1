# Commands failed on a field that a newer node had added

**Found by** a model that read the code.

**How it showed.** A command that asks the leader could not read its answer. `verdict` read agents' answers in the same way.

**Cause.** The JSON reader refused unknown fields.

**Fix.** An answer may have more fields, or fewer. One that differs in both ways is still refused, since a renamed figure would be shown as 0.

**Cost.** The commands of 0.3.0 still fail, so upgrade the operator's copy too.

**Test.** `LeaderOptionsTest.takesAnAnswerToWhichANewerLeaderHasAdded`.
