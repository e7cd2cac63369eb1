# One client's abort reset another's new connection

**Found by** the test of Spark's data path, model-run. While some clients aborted in mid-fetch, 19 of 2,768 unrelated new connections were reset. 32c34be, which did not use epoll directly, reset none.

**Cause.** Netty finds an event's socket by its descriptor's number. Within one batch of events a failed write closed a descriptor, `accept` gave out its number again,
and the old socket's error reached the new one.

**Fix.** In `PausableEpoll`, a socket hears nothing from the batch during which it was registered, since that was collected before the socket existed. This covers
every socket of its loop. Since the proxy went, only the lab's forwarder has such a loop. It costs one comparison for each event, which was not measured.

**Test.** `PausableEpollTest` replaces two ready descriptors within one batch. Without the fix the newcomer hears one event.
