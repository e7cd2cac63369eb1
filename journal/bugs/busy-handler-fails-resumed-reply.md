# A busy ShuffleHandler failed a reply that was being resumed

It is another form of [a reply that a restart cuts](restart-cuts-kept-reply.md).

**Found by** a test of clients on real Hadoop, model-run.

**How it showed.** A NodeManager had `mapreduce.shuffle.max.connections` at 3, with ten reducers, and its agent was killed once. Two fetches failed, and two reducers ran again, in three runs of three.
The answer was right. Some plain connections were also counted as encrypted.

**Cause.** The cut freed the reply's connection, and a waiting reducer took it. The repetition then got 429. The proxy took that for a reply that differs, and the reducer's jar for an error.
Hadoop itself never counts a 429.

The ShuffleHandler sends its 429 as soon as it accepts a connection. The agent took any bytes that came before the request for encryption.

**Fix.** The proxy asks again after a second, and the jar after `Retry-After`. Like Hadoop, neither limits the tries: they end when the client leaves or its thread is interrupted.
A limit would only turn the wait into a failed fetch. An HTTP reply that comes unasked is passed on, and is not counted as encrypted.

**Cost.** A reducer keeps the memory that it has reserved for that map's output while it waits.

**What is left.** A reducer that has `-DproxyHost` in place of the jar hears nothing while the proxy waits, so its read times out if the ShuffleHandler refuses the repetition for three minutes.

**Tests.** `aReplyThatIsCutWaitsForAServerAtItsLimitOfConnections`, in `ShuffleFetchesTest` and in `ProxyFrontTest`, and `HadoopConversationTest.aRefusalThatComesUnaskedIsNotTakenForEncryption`.
Each was seen to fail without the fix. `YarnAdapterTest` came later, and passed at once.
