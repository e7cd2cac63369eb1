# In `observe`, an agent's kill and a cancelled job aborted another job

**Found by** a test of agent restarts under real Spark, model-run.

**How it showed.** Two jobs of one application had fetches open when the agent was killed once. 2.5 s later one job was cancelled, and its shuffle deleted.
The other job had a fetch failure and, having a `repartition`, was aborted: 3 of 3 runs in `observe`, on Spark 4.3. With no kill, or in `active`, it ended well.
In `active` with network encryption, on Spark 3.5.5 and YARN, it was aborted in 2 of 4 runs.

**Cause.** The kill cuts both tasks' fetches, so they retry at the same moments, 5 s apart. The service closes the connection at each of the cancelled task's retries, which uses up the live task's.
[The guard](restart-forgets-deleted-shuffle.md) acted only in `active`, on the belief that only a hold makes a request late. A restart does too.

**Fix.** `observe` also fails a request whose file is gone beyond doubt. The same steps then ended well in 2 of 2 runs, and the service closed no connection.
`observe` still sets nothing aside on a guess. `pass-through` is unchanged, even for the connections that it still reads: it misses registrations, on which the certainty rests, and it is the operator's way to stop the agent from acting.

**Cost.** `observe` no longer changes nothing at all. The one [wrong refusal that is known to be possible](tidied-mount-point-refuses-live-blocks.md) is now possible there too, for a stream that was open when the file was deleted.

**What is left.** The agent cannot spare a connection that it does not read: an encrypted one, one opened in `pass-through`, or a forwarder's.
`SharedConnectionTest.aDeletionFailsNoOtherTasksEncryptedFetch` and `aDeletionFailsNoOtherTasksFetchInPassThrough` are expected to fail. They show the closed connection, with no kill. The forwarder was not run.
In `observe`, a deletion that the new agent did not see is not guarded against either.

**Tests.** `SharedConnectionTest.aDeletionThatTheAgentSawFailsNoOtherTasksFetch` and `DispatcherTest.observingFailsARequestForADeletedFileAloneToo`.
The second replaces `observingDelaysNoRequestForADeletedFile`, which demanded that such a request reach the service. `observingDelaysNoRequestOnAGuess` keeps that demand for a file that only seems gone.
A second, model-run reading found that change right for the new behaviour, and no equal of the old test, since it narrows what `observe` promises.
