# A token that was made after a voiding was void

**Found by** a model that tested joining.

**How it showed.** With the operator's clock 15 s behind it was always so, and with one clock for 1 of 8 tokens.

**Cause.** That of [the voided token that still worked](voided-token-still-joins.md), in whole seconds.

**Fix.** The same. A token is now also dated back by a day, like other certificates.

**Cost.** It made [a leader of 0.3.0 refuse new tokens](new-token-void-under-old-leader.md), which is mended.

**Test.** `RosterRulesTest.aVoidingEndsTheTokensBeforeItAndNoOthersWhateverTheClocks`.
