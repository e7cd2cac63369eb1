# After an outage, a host heard of a shut-out 23 s late

**Found by** a model that tested joining.

**How it showed.** After 30 s without controllers, a host that had its lease again went on admitting a key that was then shut out.

**Cause.** Its questions had backed off to 30 s. After a leader's pause it would also wait 10 s for that leader's answer.

**Fix.** The node asks at once when its lease returns, asks the controller that gave it, and hangs up on any other.

**Cost.** One more idle thread in each node.

**Test.** `RosterWatchTest`.
