# A new cluster reported a loss of the trial's ledger

**Found by** a model that tested the fixes to the operator's tools.

**How it showed.** With no fault, the cluster that followed a trial logged `The ledger has gone back`, and set the alert's metric.

**Cause.** An agent's `bookmark` held a position, and nothing to say whose log it was in.

**Fix.** It also holds hashes of the authorities that the host trusted, and follows them through a change. The position is shown only to a cluster that shares one. That is asked at each join and not at the start, since the agent starts with the old cluster's files.

One controller cannot become several, so that change also marks a new cluster, with the same authority or with no TLS. The bookmark and the roster each note whether their cluster had one controller. The trial's shut-outs are still given back.

Empty controllers with the same settings and authority are exactly what lost disks leave, so they must raise the alert. Going by their addresses was rejected, since lost machines are often replaced under other names.

**Cost.** A host that missed a whole change of the authority cannot show a loss by its bookmark.

**Test.** `BookmarkTest`, `JoiningAgainIT.threeControllersThatKeepATrialsAuthorityHaveLostNothing` and `ControllerTest.anAgentThatHasRestartedMeanwhileShowsTheLoss`.
