# Nothing may fail through Hadoop's proxy that succeeds without it

Five faults had one cause: the proxy was stricter than the network that it replaced.

## A dead NodeManager

Hadoop's fetcher reports a map at once only for a `ConnectException`. The proxy turned a refusal into a reset, so reducers gave
themselves up before they reported anything.

| Option | Verdict |
|---|---|
| `mapreduce.reduce.shuffle.maxfetchfailures=1` | Works (82 s), but is one more setting, and reports every passing fault too. Kept only for encrypted shuffles, where a reply to `CONNECT` can do nothing better |
| A reply that breaks off, since read errors are reported at once | The fetcher first checks the reply's signature, which needs the job's secret |
| SOCKS | Java turns its refusal into a plain `SocketException` |
| `305 Use Proxy`, naming the dead server | A server that has just come back would get an absolute URL, and answer 401 |
| `305 Use Proxy`, naming port 0 of loopback | Kept. Java's client connects there, and throws the real exception |

A refusal at once would rerun maps at every restart of a NodeManager, so the proxy first tries for 30 s, which is Hadoop's own
`fetch.retry.timeout-ms`. It remembers the outage for each server, so later fetches do not each wait again.

Seconds from killing a NodeManager with 4 of 8 maps to the job's end, one run each unless a range is given:

| | Direct | 32c34be | Now |
|---|---|---|---|
| The three advised settings | 22 to 29 | Failed after 275 to 297 | 46 |
| Hadoop's defaults | 392 | Failed after 328 | 58 |

With the advised settings four reduce attempts bail out and are run again, with and without the proxy.

## S3A

The AWS SDK obeys `http.proxyHost`, even for HTTPS, and got 403. The proxy now carries any request from its own machine, in the
supervisor, so that an agent's restart does not cut it. That alone would put all of a reducer's output through one thread. Java
also reads the older `proxyHost`, which the SDK does not, so the manual gives that. It covers `https` too, so encrypted shuffles
need no other option. The cost is that clients built on Java's own HTTPS, such as older ABFS, now come through the supervisor.

Link-local addresses are refused. Sites keep jobs from a cloud's credentials with firewall rules by user, and the proxy runs as
another user than the job. So the set-up lists them in `http.nonProxyHosts`, and `doctor` fails without that.

## Names, addresses and ports

The proxy bound the topology's address as its source, so that the other agent would know it. That failed once the address had
changed, and used up a local port for each connection: 942 of 2,000 fetches were served with 1,000 ports. Each fetch now has three
ways: the agent from that source (with `IP_BIND_ADDRESS_NO_PORT`), the agent from any source, and the server itself by the name
that the reducer gave. The last also lets a host without an agent serve maps.
