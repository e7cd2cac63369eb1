# With classes, a lone job got 3% of a busy link

**Found by** a model that tested steering.

**How it showed.** With `marks: paths-and-classes`, a cluster's only job took 73 to 77 s beside unmarked bulk traffic, and 20 to 23 s without Foreflow.

**Cause.** Reducers begin at class 1, and the switches' script put all unmarked traffic strictly before that.

**Fix.** The script promises half of a link to class 0, and half to the other classes together.

**Cost.** A queue cannot count flows, so on a full link whichever side has more flows gets less than it would with no classes, down to half. The lab's emulated switches are unchanged.

**Test.** `RulesScriptTest.theClassesTogetherKeepAboutHalfOfALinkThatUnmarkedTrafficFills`, which measured 2% before.
