# A lab run with a starved server passed as valid

**Found by** the model that [moved the lab onto the hook](../lab-on-the-hook.md).

**Cause.** `emulation_valid` judged only links and disks with a backlog, and a server that lacks cores gives them none.

**Fix.** It is false too if a thread of a server's process waited for a core for over a quarter of the run. The report has that share as `server_wait_share`.

**Cost.** None. Runs across machines do not measure it.

**Test.** `StarvedServerTest`.
