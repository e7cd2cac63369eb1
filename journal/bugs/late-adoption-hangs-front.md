# The front hung after a supervisor had adopted an agent late

**Found by** the test of the supervisor's fixes, model-run.

**How it showed.** Outside systemd, a supervisor hung, a new one was started, and the old one was killed some seconds later. The new one adopted the agent and replaced it. From then on the front took connections and never answered, until a drain. `status` and `doctor` passed. It showed in 3 of 10 tries that were aimed at it.

**Cause.** The new supervisor could not bind the front, and tried again every 5 s. The adoption brought the front's socket as a worker's. If the successor served before the next try, the supervisor closed that socket as unused. The successor kept its copy without accepting from it, so every later try failed.

**Fix.** Whenever a worker begins to serve, which is before unused sockets are closed, `FrontKeeper` tries at once to open the settings' front if it is not open.

**Cost.** None is known. `status` and `doctor` were not changed.

**Test.** `FrontKeeperTest.servesAFrontWhoseSocketIsInheritedAfterItCouldNotBeBound`, seen failing.
