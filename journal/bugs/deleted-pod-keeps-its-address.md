# A deleted pod's address stayed for ten minutes

**Found by** the model that looked for the cause of one failure of `ChartIT.anAgentFollowsExecutorsAddresses`.

**How it showed.** By reading. After a watch of the API server had ended, the agent kept every address that it had listed until the next watch ended too. Two failed watches in a row dropped all addresses.
The first would fail that test if its watch broke, but the failure left no output, and 123 runs on a crowded machine did not repeat it. Another possible cause is that Kubernetes' controller manager exits if the API server is unhealthy for its first 10 s. The test now prints that log.

**Cause.** The last watch's slices stood in for the new one's, and were never removed.

**Fix.** Each goes as soon as the new watch tells of it. A watch that told of none replaces nothing.

**Cost.** None.

**Test.** `PodAddressesTest`.
