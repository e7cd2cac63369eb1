# A warm cache is spare memory

**Problem.** Only free and inactive pages counted. Linux lets the inactive list shrink to about 3 GB of 100, so on made-up figures of a host with 100 GiB of warm cache the agent
got 49 GiB if 97 were inactive, 2 GiB if 3 were, and nothing if 3 were dirty too. Under MGLRU the split between the lists also jumps about.

| Option | Why, or why not |
|---|---|
| `MemAvailable` itself | It counts dirty pages, mapped programs and slabs. On a host with 650 MB of cache those are much of it, and a control group has no such figure |
| **Its terms: free memory and both file lists, less dirty and mapped pages** | The same sum serves a group, and it does not depend on the split. All three hosts now get 48 to 49 GiB |

**The old rule had a point.** The agent's pages begin on the inactive list, and Linux shrinks the active one only when the inactive is low or evicted pages are read again. So the first
gigabytes beyond the inactive list may be lost once. The old feedback subtracted the lost bytes, down to half, which from 49 GiB would never reach 3. Lost bytes now also cut the part of the active
pages that counts: to a third for each 64 MiB, growing back by 2% a reading. The single pages that DAMON takes change nothing.

Falls pass at once, since memory must be given back within a second. Rises pass by a quarter a reading.

That rule went when [the agent began to make its own pages active](each-byte-once.md#active-pages).

**Not measured.** This was tested only on made-up `/proc` files. No host with a large warm cache, and no kernel with MGLRU, was at hand, so the constants are reasoned and not tuned.
