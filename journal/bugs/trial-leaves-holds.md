# A trial left other applications' requests held

**Found by** a model that read the code.

**How it showed.** Streams that were open when a trial began went on waiting at the gate.

**Cause.** The trial was consulted only as a stream opened.

**Fix.** A change of trial frees those requests, and later ones of such a stream go at once.

**Cost.** None.

**Test.** `HooksTest.aTrialFreesWhatOtherApplicationsHaveOpen`.
