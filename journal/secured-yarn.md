# Secured YARN, and jobs that share a name

**Problem.** A ResourceManager with Kerberos answered 401, so such a site had no forecast, job names or rules. And jobs from Airflow, which share a default name, were told apart only by their order.

## SPNEGO

| Option | Why not, or why |
|---|---|
| Hadoop's `hadoop-auth` | It brings Curator, ZooKeeper and Kerby into the controller, and still leaves logging in again to its caller. Not built |
| `HttpURLConnection`'s own negotiation | It hides why a login failed, and as I recall its source, it never tries again with a host for which its first try has failed. Only the test's client uses it |
| A ticket cache that `kinit` renews | It needs a timer on each controller. Not built |
| **A keytab, and tokens from the JDK's GSS-API** | Chosen. It needs no timer: a token that cannot be made causes a login. Redirects are followed by hand, since each host needs its own token |

A token is sent only after a challenge, so a list of sources may mix YARN with a Spark master. That doubles the requests, and the first of each pair is tiny.
`KerberosIT` has a real ResourceManager of 3.5.0 in secure mode, and tickets that last 10 s. It ends by deleting the keytab, to show that they do expire.

## Jobs of other users

I expected directories that the NodeManager's user could enter but not list, which would blind the watcher. By `container-executor.c`, only containers' working directories and file caches are such. Those on the way
to outputs and logs are 750, in the NodeManager's group. So nothing was changed. With those owners and modes, and an agent with no privilege, [the rig](../experiments/hadoop-hook/README.md) had all 24,000 fetches managed:
11.9 s and 330 seeks, against 14.5 s and 1,235 direct (one run). The executor itself was not run.

## Tags

A new field in a stored run would have had to reach every page, rule and saved log. So the tags' values go into the name at the source, and only matching knows of them: a rule for the plain name still applies.
The name stays part of the identity, because one task may submit several applications. Only listed keys count, since Hive and Livy add tags that change with each run.
A job that already had such tags is a new job on the night of the upgrade.
