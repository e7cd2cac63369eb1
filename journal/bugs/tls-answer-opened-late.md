# Under TLS, a short outage refused a fetch that plain Spark completed

**Found by** a model that checked a record of clients' requests.

**How it showed.** A disk was unmounted for 10 s while a fetch's answers crossed a slow link. With the hook the fetch was refused for good in 3 of 3 runs, and without it in 0 of 2.

**Cause.** Under TLS, or with `spark.shuffle.io.lazyFD=false`, Spark opens each file as its request comes. The hook opens it when its answer's turn comes, and closed the connection if that failed.
The client tried again after 5 s, and such a server refuses at once what it cannot open.

**Fix.** On such a server the answer first waits for its disk, as it does for a directory that was moved. Opening every waiting answer's file would not have helped held requests.

**Cost.** If the disk stays away, those fetches fail 15 s later, and the connection's later fetches to disk wait with them. An outage of over 20 s still ends in a refusal.

**Test.** `MissingFilesIT.aServerThatOpensFilesAtOnceWaitsForTheDisk`.
