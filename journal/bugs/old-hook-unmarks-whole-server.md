# One waiting thread unmarked a whole server that had the hook of 0.3.0

**Found by** a model that tested [the shared renewal](renewing-marks-swamps-agent.md), which brought it.

**How it showed.** While one thread waited 10 s for a disk, no packet of the other threads' readers was marked.

**Cause.** That hook unmarks only on the connection's own thread. An idle connection so kept its mark against an order, and the server's renewals were withheld.

**Fix.** They are withheld only while such a socket has something to send.

**Cost.** With that hook, a server whose time has once ended still gets no new marks until the thread returns.
Giving the port new time while the old socket is idle was rejected on paper. That socket's mark would count again, and may be a deposed leader's.

**Since.** The fix went with the support for that hook, since later hooks unmark from any thread.
