# One kill aborted a job on a host that is named by a second address

**Found by** the test of the clients and connectors, model-run.

**How it showed.** The host's name led to its interface's second address in a subnet, as a floating address would. One kill of the agent, while an executor's call for its
neighbours' directories was open, aborted a real Spark job with a `repartition` in two runs of two. That is [K1](k1-one-kill-aborts-a-job.md) again, and `doctor` passed.

**Cause.** Linux gives a local connection to such an address the first address as its source. The agent took a client for its own host's only if it had the topology's address,
the address that it had connected to, or a loopback address. So the connection was not kept.

**Fix.** A client that the topology does not know is kept if the machine has its address. Hadoop's proxy and `doctor`'s search for direct clients made the same assumption, and ask the same now.
An executor in a container with its own network is still another host to the agent. That was not run.

**Tried.** The first fix, ff45d61d, listed the machine's addresses for each such client, which took 50 µs on a host with few. The test of that fix, model-run, gave a host 3,000,
as Kubernetes' IPVS mode does. Each look then held the event loop for 0.3 s, and 100 connections delayed another host's fetch by 31 s. The agent now asks the kernel which source it would use to reach the client.

**Cost.** One socket and one route lookup for each connection from an address that is not in the topology. A client that itself binds to a second address, other than the one that it connects to, is not recognised.

**Test.** `ServicesTest.aCallToAnInterfacesSecondAddressIsAnsweredThroughTheNextGateway`, which is reset without the fix, and too slow with the first. `HttpProxyTest` and `DirectClientsTest` pretend
another foreign address now, since the machine that ran them really had theirs. A second, model-run reading found both as strict.
