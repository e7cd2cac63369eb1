# A trial's mode lasted into the next cluster

**Found by** a model that tested the operator's tools.

**How it showed.** A host acted only on an application of the old cluster, or was `active` after `init --observe`.

**Cause.** The saved mode outranks the file's, and the procedure keeps the agent's directory.

**Fix.** The agent drops the saved mode before it saves a roster of another cluster. A roster names its authorities and all that they have replaced, so two are of one cluster if either knows an authority of the other.
Two earlier rules were in `install`, which sees only a token and the settings. One [was too wide](install-drops-mode-after-authority-change.md), and the other missed `pass-through`, unchanged settings and hosts that are set up by hand.

**Cost.** The old mode lasts until the host has joined. A cluster that is made by hand with the trial's authority counts as the same.

**Test.** `JoiningAgainIT.aModeEndsWithTheClusterThatItWasSetIn`.
