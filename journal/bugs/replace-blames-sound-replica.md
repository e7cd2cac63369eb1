# `replica replace` blamed a sound replica

**Found by** a model that tested the operator's tools.

**How it showed.** Sharing a core with ten busy programs, it said that a replica does not answer, while each answered within 0.4 s.

**Cause.** The first call's 3 s included the command's own loading of Netty and TLS.

**Fix.** Time in which the command itself is busy does not count, as was already so for status ports. A call that fails is made once more, and the message gives the reason.

**Cost.** A silent replica is given up after 6 s in place of 3.

**Test.** `BusyOperatorTest`.
