# The hook touches no block

**Problem.** Only a file's owner can ask Linux what is cached, so the DataNode's hook asked. [That let one hung disk stop the DataNode](bugs/hung-disk-freezes-datanode.md).

**Decision.** The hook takes a block's names and length from the DataNode's memory, and tells of every read of 128 kB or more. The agent follows the data directory's links on a thread of its own.
It learns what is cached by starting to read: a scan takes no turn at the disk until a run has needed it.

| What it costs | Why |
|---|---|
| A cached read waits for a round trip to the agent | The hook cannot tell that it is cached |
| A cold range of over 4 MB can take one more seek | Its first 2 MB go out of turn. [The warehouse night](scans.md#where-the-seeks-went) has 222 such reads for each DataNode |
| A cold range of up to 1 MB [can take](bugs/short-table-read-takes-two-operations.md) two adjacent operations | Its first two pages show whether the rest may be dropped and read as one |
| An agent of 0.3.0 leaves this hook's reads alone | It expects the hook to name the device |

| Rejected on paper | Why |
|---|---|
| Mapping with `O_NOATIME` | Java cannot ask for it, and it closes only one way to wait |
| The thread's count of bytes read from disk | It shows a miss only afterwards, so footers and narrow columns would never be scheduled |
| The checksums as a sample of the block | They stay cached when the block is dropped, and other programs read the block without them |
