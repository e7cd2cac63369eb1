# A cached shuffle was dropped before its second read

**Found by** a model that tested the connectors.

**How it showed.** With 117 GB free and `scheduler.memory: 512MB`, each further read of a 724 MB shuffle took 17 s. Plain Spark took 1 to 3.5 s.

**Cause.** Served blocks were dropped whenever the shuffles exceeded the agent's own share, even those that it had never read.

**Fix.** A file of which no load has needed the disk stays while the shuffles fit in 85% of the host's spare cache.

**Cost.** None measured. A file that was only partly cached is still dropped whole.

**Test.** `DropsTest`.
