# A differing topology kept the pause before a new connection long

**Found by** a model that read the code.

**How it showed.** In a test, the pause doubled with each lost connection, up to 800 ms, though every connection had been accepted.

**Cause.** Any objection to a node's topology counted as a refusal.

**Fix.** Only a refusal does. It differs in giving no count of replicas, in 0.3.0 too.

**Test.** `RedialTest.aDifferingTopologyThatIsNoRefusalDoesNotLengthenThePause`.
