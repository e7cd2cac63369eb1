# Adopting Foreflow, and changing the fleet

## Beside the service, not in its place

Moving the shuffle service needs an idle host, and gives no way back for one job. An agent on another port needs neither, so it
is now the first step. `doctor` cannot tell that set-up from a real mistake by the ports alone: on YARN, a service that is moved
in `yarn-site.xml` takes the executors with it, because Spark prefers Hadoop's value of that one key. It goes by intent. If the
agent has Spark's usual port, or Spark's defaults name the agent's, jobs were meant to come, and it fails. It also reads
`/proc/net/tcp` for clients of the service that are not Foreflow's, which needs no settings at all.

## The verdict

The agents' waits are summed over reducers, so they cannot be set against a job's time: 200 reducers that each wait 10 s make
2,000 s. The verdict needs the clock's time during which any reducer waited for a host, so that is counted apart. A strict bound
for the cluster is the sum over hosts, which at any real size is the whole run and says nothing. The verdict gives the worst
host's, and says what that assumes. Its two thresholds, a tenth of the time and 120 MB/s, are judgements and were not fitted.

It was tried at both ends. On a disk capped at 150 operations a second, a client took 17.1 s to fetch 400 MB in blocks of 100 kB. The
verdict said 16.8 s of 17.0 s, at 24 MB/s, and "try active". For a Spark job whose shuffles stayed in memory it said 1.1 s of 6.7 s, at
264 MB/s, and "do not adopt". No case near a threshold has been tried.

## Stable numbers

| Option | Verdict |
|---|---|
| A `number` on each host | The neatest file, but every array that is indexed by host would have holes. Not built |
| A roster in the replicated log | One truth, but a new stored format, and agents still need addresses from somewhere. Not built |
| A retired host keeps its line | Kept. A running node refuses a file that would renumber a host |

Racks from Hadoop's table could have been read at each start. Their numbers would then depend on the table's order, and change
when a rack empties. `foreflow topology` writes them into the file once, and keeps them.

## A leader that meets a new topology

Its sessions, its planner and its rules are all sized by the topology. Growing each in place would touch all of them, and
exiting would restart every replica at once. Instead the leader begins again within its term: it drops that state, keeps its
sequence of epochs, and every receiver joins again as after an election. That path was already simulated, and a join goes through
the log, so no acknowledged transfer is missed.

Replicas may hold different files for a while. A new leader that lacks a host may take office before that host's lease from the old
leader has run out. It gives that host nothing, and the lease ends within 200 ms, as it did when replicas were restarted in turn.

## Reading the frameworks' files

Running `spark-env.sh` in bash would be exact, and would run an operator's script as the agent at every restart. The agent splits
it into words instead, trusts only an assignment of plain text that always runs, and refuses the rest by line. Hadoop's files go
through the JDK's XInclude, kept to local files.
