# An agent that started in a quiet cluster learnt no pod's address

**Found by** `ChartIT.anAgentFollowsExecutorsAddresses`, which failed now and then.

**How it showed.** The API server answered every watch with "Too large resource version", for the whole minute that the test waited.

**Cause.** The watch named no version, which asks for the store's latest. The API server's cache of slices only advances when a slice changes, if etcd is too old to report its progress on request.
The test passed whenever its slice changed after the watch began. An earlier failure was [put down to another cause](deleted-pod-keeps-its-address.md), and may have been this.

**Fix.** The watch asks for version 0, which is whatever the cache has. The controller's list of driver pods already did.

**Cost.** A new watch may begin with slices that are a moment old.

**Test.** The same, which now lets the slice settle and changes something else first. It failed both times that it ran without the fix.
