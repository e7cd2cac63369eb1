# `doctor` took a DataNode's hook for the shuffle service's

**Found by** a model that tested the operator's tools, as a lead.

**How it showed.** With only a DataNode connected, it advised running the shuffle service as another user. A DataNode that was believed also hid a shuffle service that was not.

**Cause.** The check of users went over every hook.

**Fix.** It leaves out DataNodes.

**Test.** `HookChecksTest.aDataNodesUserIsNoFaultOfTheShuffleServices` and `aBelievedDataNodeDoesNotMakeUpForAShuffleServiceThatIsNotBelieved`.
