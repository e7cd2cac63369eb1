# Editing a site's scripts and settings

**Problem.** Eight faults of 0.4.0's `install` and `uninstall` had one cause: `grep` and `sed` guessed what a site's shell, YAML and XML meant.
One took away a NameNode's options, and four left a worker or a job unable to run. Every run exited with 0 or stopped halfway.

| Option | Why it won or lost |
|---|---|
| Better patterns | A variable's value can come from a function, another file or a condition. No pattern reads that |
| The agent's own reader of shell scripts | It runs nothing, so it doubts whatever follows a condition, an expansion or a `source`. `install` would refuse most real files |
| A block that decides at each start, with no check | It is right for either of Hadoop's variables. But a script that returns early never reaches it, and a last line that ends in a backslash swallows its first line |
| That block, and a check that runs the script three times as the server's user | Built first. It compared every variable, word by word. But a variable that only the server's unit sets was empty, and [a line that tidied `$SPARK_HOME/tmp` tidied `/tmp`](bugs/install-runs-script-without-its-home.md) |
| That check, on read-only mounts | Not built. A script could still write to a device or ask a daemon over its socket, and it needs root or user namespaces |
| That check, in Bash's restricted mode or under a filter of system calls | Not built. Either fails `>/dev/null`, so the script would take other branches than it does for the server, and `set -e` would refuse sound sites |
| **That block, and checks that run nothing** | Chosen. The block is harmless whatever came before it, so only whether it is reached needs checking. It has about 160 lines fewer than the check that ran the script |
| All of `install` in Java | The copying of files and the units had one fault between them. Only the reading and editing moved, into `foreflow setup` |

**The checks.** `bash -n` parses the script inside braces, which fails if a further line would join a quote, a here-document or the last command. The same test of the text before a line with `return` or `exit` shows that no condition encloses it.
The agent's reader of scripts was tried for that, and missed one after a here-document in 1,000 made-up sites. It finds options that are made read-only, and a hook that the site gives itself. Where the reader misses such a hook the JVM gets the option twice, and the second does nothing.
The block goes in the last script that the server runs, since a later one may give an empty variable its default.

**Removal** deletes whole lines that `install` can have written, and checks only that Bash can still parse the rest. The block keeps the lines of 0.4.0, between two comments, so one pattern covers both releases.

**What stays.** No host can know whether a job elsewhere names the jar. 0.4.0 looked for open files, and deleted the jar from a host that was between two executors.
Now it stays, with YARN's health script, until `uninstall --delete-hook`. The exception is a machine that has had no agent, where no Spark or Hadoop runs and no setting names Foreflow.

**Not covered.** The checks cannot tell which way a condition goes, and do not read included scripts, `hadoop-user-functions.sh`, `~/.hadooprc`, a vendor's wrapper or a unit's environment. The block only appends, so those can
hide the hook, which `status` shows. A default that a later one gives to an empty variable would be lost. If an included script makes the options read-only, the block's line fails, which ends a script under `set -e`.
