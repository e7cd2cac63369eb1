# On Btrfs and ZFS, reading ahead starved other readers

**Found by** the model that made [room for other reads](../room-for-other-reads.md).

**How it showed.** These file systems have no block device whose counters the agent can read, so it left them no pauses. In simulation, a reader of 128 kB at a time got 0.5% of such a disk.

**Cause.** The agent paused only for readers that it could see, and loads for such a disk went past its order of reads altogether.

**Fix.** Each such directory has an order of its own, and the agent stays away for 0.25 s after each second of runs.

On real Btrfs, 128 cached partitions beside a shuffle then took 14.6 s, against 45.3 with 0.3.0 and 23 to 24 with plain Spark. Btrfs has since got [pauses that go by its devices](btrfs-pauses-lose-to-plain.md). One order for all such directories would let a hung disk stop the others.

**Cost.** A fifth of such a disk while the agent keeps it busy, even if nobody else reads it.

**Test.** `PausesTest.itGetsAFifthOfADiskThatLinuxDoesNotCount`.
