# `install` misread settings that the agent accepts

**Found by** a model that [looked for old kinds of bug in new code](../old-kinds-in-new-code.md).

**How it showed.** With a byte order mark before `hook:`, or a space before its colon, `install` succeeded and pointed the hook at the default directory, where no agent listened. An indented file, or JSON, was said to lack `framework_conf`.

**Cause.** The script read YAML with `sed`.

**Fix.** The agent's own check prints the three paths that the script needs. The search for files that the settings name also reads UTF-16.

**Cost.** None.

**Test.** `InstallFaultsIT.installReadsTheSettingsAsTheAgentDoesHoweverTheyWereSaved`.
