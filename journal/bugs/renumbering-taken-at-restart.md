# A topology that running nodes ignored was taken at their next start

**Found by** the test of the controller and topology changes, model-run.

**How it showed.** A line was deleted from the middle of the file. A drained agent took itself for the next host, and restarted
controllers refused an agent that ran on.

**Cause.** A file was compared only with the topology in memory.

**Fix.** Each node keeps `accepted-topology.yaml` in its own directory, and starts with that if the file would renumber a host. It
then reports the file as ignored, and names the copy to delete for a renumbering that is meant.

**Cost.** A new file in each controller's `directory` and each agent's `state`. Renaming a host now takes deleting the copies. An
agent without `state` has no copy.

**Test.** `TopologyWatchTest.aFileThatRenumbersHostsIsIgnoredAtAStart`.
