# On a full disk, the documented update replaced the topology with a cut one

**Found by** the test of the operator's tools, model-run.

**How it showed.** `topology --update topology.yaml > new.yaml && mv new.yaml topology.yaml` exited 0, and left 0 or 66 of 201 hosts.

**Cause.** Java's standard output throws nothing when a write fails, and no command asked it.

**Fix.** `Main` asks after every command, so `import`, `rules` and `settings` are mended too.

**Cost.** A command whose reader had gone, as with `| head`, said so too, which was [mended later](closed-pipe-prints-write-error.md).

**Test.** `ArchiveIT.outputThatCannotBeWrittenFailsTheCommand`.
