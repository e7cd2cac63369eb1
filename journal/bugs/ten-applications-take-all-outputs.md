# Ten large applications left none of a shared bound

**Found by** a model that tested the agent under stress. The model that gave an agent ten times each limit found the last two faults.

**How it showed.** Beside ten applications at the limit on outputs, a new small job went unmanaged. And 200,000 outputs took 610 MB of the 1 GB heap if each was a shuffle of its own.

**Cause.** Each application could take three quarters of what was left, which after nine is nothing. Shuffles had no bound, though each takes as much as two outputs. Temporary files were bounded for each disk, and not for the host.

**Fix.** An application with under a 256th of a bound may pass it, by an eighth for all together. A host keeps 65,536 shuffles, and 131,072 temporary files of each kind.

**Cost.** Up to an eighth more memory at each shared bound.

**Test.** `BoundsTest`, and the long `TenTimesTheLimitsIT`.
