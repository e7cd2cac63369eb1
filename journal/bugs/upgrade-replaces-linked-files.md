# An upgrade replaced links by copies

**Found by** a model that tested the fixes to the operator's tools.

**How it showed.** `/etc/foreflow/topology.yaml` was a link to a file that the site keeps up. After `install /etc/foreflow`, the agent saw none of its changes.

**Cause.** `install` copied each file that the settings name, even onto itself, and renamed the copy over the link.

**Fix.** A file that is reached through a link, and already has the given content, is left alone.

**Cost.** Such a file keeps the owner and rights that the site gave it. A file with other content in the given folder still replaces the link.

**Test.** `InstallFaultsIT.linksToTheSitesOwnFilesStayLinks`.
