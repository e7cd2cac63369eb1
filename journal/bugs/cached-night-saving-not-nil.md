# `night` doubted a saving of nil

**Found by** a model that tested the fixes to the answers.

**How it showed.** With no disk read, two nights that differed by 2 s made it say that it cannot tell. No release had this.

**Cause.** A nil estimate has a range of no width, which any difference contradicts.

**Fix.** It says that nothing was saved at the disks, and gives the lengths beside that.

**Cost.** None.

**Test.** `SavingsTest.noRangeIsGivenThatTheClockContradicts`.
