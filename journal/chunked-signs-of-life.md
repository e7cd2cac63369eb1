# HTTP's chunks as Hadoop's signs of life

**Problem.** A held reducer [must wait inside a block](bugs/broken-hold-blames-every-map.md), so its signs of life are the block's first bytes.
Reading them [makes the disk seek](bugs/signs-of-life-make-disk-seek.md), and [a stalled disk gives none](bugs/held-block-gets-no-sign-of-life.md).

**Tried.** A held reply went in HTTP's chunks, on both Netties, and each sign of life was a leading zero of the next chunk's size. The hook read no file and lost its reading threads.

| With Tez's own client, or real jobs | The block's bytes | Zeros |
|---|---|---|
| 24 fetches with a timeout of 5 s, at a disk that stalls for 30 s | All time out | None does |
| 1,600 reducers at one disk | 12.9 and 13.9 s, about 1,750 seeks, in earlier runs | 9.3 and 9.6 s, 255 and 321 seeks |
| Maps that a broken connection blames | 1 | 1 |

**Rejected, since it can run a Tez task out of memory.** Tez reads through a `BufferedInputStream`, which calls `available()` after a short read.
Java's `ChunkedInputStream` answers by copying all that waits in the socket into two arrays, which never shrink. A fetcher that falls behind so takes twice its receive buffer
from the heap, outside Tez's budget, and a task has up to 20 fetchers. The server cannot see how much waits there.

| 20 fetchers that slow down, on loopback | Those arrays, in all | The largest fetcher's | With a heap of 200 MB |
|---|---|---|---|
| Tez's client and a hooked ShuffleHandler, `tcp_rmem` up to 32 MB | 81 MB | 26 MB | Not run |
| A toy server and a reader like Tez's, the same limit | 160 MB | 63 MB | 9 and 7 ran out of memory. Without chunks none did |
| The same, `tcp_rmem` up to 6 MB | 103 MB | 11 MB | One ran out |

No real job was seen to fail so. But the two bugs cost time, or a timeout that a plain server would also reach, and this could cost a job.
A reader with no such buffer kept those arrays under 1 MB.

| Rejected on paper | Why |
|---|---|
| Chunks for MapReduce alone | Tez would keep both bugs, and the hook would have both mechanisms |
| Smaller chunks | The parser copies across their bounds |
| The agent hands the first bytes over | The threads would go, but the bytes still take a seek, on a disk that may have stalled |
| The header's bytes, for a request's last map | It blames one map, but a request's first map waits longest |

**For another attempt.** Java's client takes 2,048 digits for a chunk's size, and reads it as an `int`, so a block of 2 GB must go in pieces.
Netty 4's encoder frames a region but drops its progress, and Netty 3's frames nothing.
Zeros restart a socket's timeout but never reach the reader, so a test must use a real timeout and not the gaps between its reads.
