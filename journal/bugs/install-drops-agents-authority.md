# `install` left out the authority of a host that joins with no token

**Found by** a model that tested the operator's tools.

**How it showed.** It exited with 0, and a host with only an agent waited for ever to join.

**Cause.** It copied a fixed list of files, and its check of the settings did not look for the credentials.

**Fix.** It also copies every file of the folder that the settings name by a relative path. Only certificates, YAML and JSON become public.
Before it starts the agent, `--check-here` fails if a host that has not joined lacks a file to join with.

**Cost.** A first `install` that comes before its token exits with 2.

**Test.** `InstallFaultsIT.installCopiesWhatTheSettingsNameAndKeepsKeysPrivate` and `BadInputTest`.
