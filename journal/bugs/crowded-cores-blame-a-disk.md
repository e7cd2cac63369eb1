# On crowded cores, the live page called a healthy disk slow

**Found by** a model that tested the pages.

**How it showed.** Healthy disks were listed as slow for 8 s.

**Cause.** An agent times a disk together with the server that reads it, and a stall lowers the figure until later reads correct it. The page judged by a single report.

**Fix.** A disk is named once it has been busy and slow for 15 s. A lasting shortage of cores slows all of a host's disks, so unless another of them is busy and twice as fast, the page gives both causes.

**Cost.** A weak disk is named 15 s later. The page cannot tell a host's only disk from its cores.

**Test.** `ProblemTest`, on made-up reports. The run on crowded cores was not repeated.
