# A shut-out waited for a second request

**Found by** a model that read the code for joining.

**How it showed.** `hosts --shut-out` fetched the whole roster before it gave its order, only to word its message.

**Cause.** It compared the rosters before and after, to name the other hosts that had lost their keys.

**Fix.** It gives the order first. Those hosts' entries have the version of the answer's charter.

**Test.** `JoiningAgainIT.aShutOutNamesTheOtherHostsWhoseKeysItEnds` checks the message.
