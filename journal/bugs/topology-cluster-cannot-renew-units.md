# `install` refused to upgrade a controller that has a topology file

**Found by** a model that tested the operator's tools.

**How it showed.** The manual's step, `install --no-hook /etc/foreflow`, exited with 2 and asked for the authority's files. Such a cluster keeps the authority's key elsewhere. Neither node of that host was upgraded.

**Cause.** The script required `authority.key` beside any `controller.yaml`.

**Fix.** It requires each of the authority's files only if the settings name it. A first fix, in `controller --check-here`, [caused two other bugs](install-breaks-topology-controller.md).

**Test.** `InstallFaultsIT.aControllerWithATopologyFileNeedsNoKeyOfTheAuthority`.
