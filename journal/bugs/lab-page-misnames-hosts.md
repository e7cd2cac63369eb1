# In the lab, the live page had other names than the scenario

**Found by** a model that tested the pages.

**How it showed.** The disk that events and the report call `rack1/host1/disk0` was `h3/disk0`. The warm-up looked like one more job of the night.

**Cause.** The lab numbered its hosts through all racks, and gave the warm-up the next job's id.

**Fix.** That host is `rack1-host1`, since a host name can have no slash. The warm-up's id is `app-warm-up`. It is still listed, because agents really serve it, and the page's totals include it.

**Cost.** A job for `foreflow up` that names its hosts needs the new names.

**Test.** `NamesOnThePageTest`.
