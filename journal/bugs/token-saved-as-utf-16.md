# A token that was saved as UTF-16 was refused

**Found by** a model that [looked for old kinds of bug in new code](../old-kinds-in-new-code.md).

**How it showed.** The file looked whole in an editor, and was said to hold no certificate.

**Cause.** PEM was read one byte to a character.

**Fix.** Zero bytes are dropped first, for every PEM file.

**Cost.** None.

**Test.** `AwkwardJoiningTest.aTokenWorksHoweverItWasSaved`.
