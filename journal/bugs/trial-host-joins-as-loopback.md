# The host beside a trial's one controller joined as 127.0.1.1

**Found by** a model that tested joining.

**How it showed.** From another machine, `status --all` failed, and `mode observe --all` left that agent active.

**Cause.** Its name and the controller's both led to loopback, as Debian's installer sets them up. The first address was also kept for the life of the process.

**Fix.** Unless the controllers are written as loopback, such a host takes the address from which it reaches another host, or else its first interface's. It looks again at every question.

**Cost.** None.

**Test.** `WhereaboutsTest`.
