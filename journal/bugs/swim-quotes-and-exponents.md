# `import` refused a SWIM trace that a spreadsheet had saved

**Found by** a model that tested the commands.

**How it showed.** Quoted cells, and sizes such as `1.1E+09`, were "not a whole number".

**Cause.** Lines were split at blanks, and a number could have only digits.

**Fix.** A cell may be quoted, and a whole number may have an exponent. `1.000` is still refused, since its point may separate thousands.

**Cost.** A spreadsheet may round what it writes with an exponent, and that cannot be seen.

**Test.** `ImportTest.aSwimTraceMayHaveQuotedCellsAndExponents`.
