# Leaving nothing behind

A night of 24 hosts is 107 JVMs and 9 GB of scratch files. After Ctrl-C, `kill -9` of the launcher or a crash, none may
remain, without root and without killing by name, since two runs may share a machine.

## Options

Only the last was built. The others fail on a case that the lab itself creates.

| Option | Why not |
|---|---|
| A shutdown hook | Does not run after `kill -9` |
| Each child ends when its standard input does | A child under SIGSTOP reads nothing, and the lab pauses children on purpose. Spark's and Hadoop's processes would not do it either |
| A list of process ids, or process groups | Misses a supervisor's agent or a worker's executor once the parent is dead; YARN starts containers in sessions of their own; ids are reused |
| A cgroup or a PID namespace | Needs root or a setting that many machines lack |
| **A janitor that finds a mark in `/proc/PID/environ`** | Chosen. It costs one 40 MB JVM and ties the lab to Linux, as its loopback addresses already do |

The janitor waits for the end of a pipe from the launcher, which the kernel closes however the launcher dies. It runs
in its own session, so a signal to the terminal's process group spares it. It lists and kills until a listing is empty,
because a supervisor can start a new agent in between. `SandboxIT` covers a paused child and an orphan.

## Ports

Asking the kernel for a free port and passing it on is a race, and it is worse here: a killed node's port must stay free
for seconds until its restart, while thousands of outgoing connections draw from the same range. So ports come from
below that range, in blocks of 200, and a listener on a block's first port is the claim. No lock file can go stale.

## Scratch space

A night writes 9 GB of shuffle files in about a minute. On the disk that also holds the controllers' logs, their
write-back would stall each fsync, which no real cluster suffers. Shuffle files and histories therefore go to `/dev/shm`
when they fit, and the controllers' logs stay on a real disk. This was decided from the start and not measured both ways.
