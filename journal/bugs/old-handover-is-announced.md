# A much later start announced blocks that had been read

**Found by** a model that read the code for joining.

**How it showed.** An agent took over the transfers in a `handover.json` that was an hour old.

**Cause.** Nothing looked at the file's age.

**Fix.** The agent drops a file whose time is over two minutes from its own clock's.

**Cost.** After a longer wait, those blocks are not announced in advance, as after any other restart.

**Test.** `HandoverTest`, of the agent's server.
