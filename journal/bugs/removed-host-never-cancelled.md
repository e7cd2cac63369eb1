# The transfers of a host that had left the topology were never cancelled

**Found by** the test of the controller and topology changes, model-run.

**How it showed.** After the last host's line was deleted and the controllers restarted, its 100 transfers stayed for good.

**Cause.** The leader watched only the topology's hosts for silence.

**Fix.** It watches every host that has a book. Such a file is also [ignored at a start](renumbering-taken-at-restart.md).

**Cost.** None known.

**Test.** `ControllerTest.aHostThatHasLeftTheTopologyIsGivenUp`.
