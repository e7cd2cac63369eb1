# `install` refused settings that name the authority's files in `/etc/foreflow`

**Found by** a model that tested [an earlier fix](topology-cluster-cannot-renew-units.md). No release has it.

**How it showed.** A first `install` of a whole folder said "no host can join without /etc/foreflow/authority.pem".

**Cause.** `controller --check-here` looked for the files there before `install` had copied them.

**Fix.** That check is gone. `install` looks in the folder for each of the two files that the settings name.

**Test.** `InstallFaultsIT.theAuthorityThatTheSettingsNameMustBeInTheFolder`, whose command is a stand-in, so it shows only the script's check.
