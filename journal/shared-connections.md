# Spark's shared connections, and a fair demo

The first run of real Spark had right answers and the wrong winner.

| Makespan / smallest job, seconds, one run each on a shared machine | stock | local | foreflow |
|---|---|---|---|
| First run | 34.1 / 13.3 | 19.7 / 4.5 | 24.7 / 17.8 |
| After both changes below | | 12.1 / 5.0 | 11.4 / 4.1 |

The two changes were made together, so their separate shares were not measured.

## The comparison was noise

Each disk's busy time showed it. Under `local` three disks had 15 s of work and two had 2 s; under `foreflow` all had 5 to
10 s. Spark had put the maps wherever a core was free, so each policy ran a different problem. Maps now prefer the host that
the scenario's seed gives them, as a file's blocks would make them, and every disk has 8.2 to 8.7 s under both policies.

## One connection, many jobs

The replay opens a connection for each fetch. A real executor has one for each server, shared by all its tasks, and the
agent offered the scheduler only the oldest request on it. A request of the largest job, rightly kept waiting, stood before
the smallest job's: the longest hold was 13.4 s, and the job that should have ended first took four times as long as under
`local`. A rate cap did the same harm, since it slows the whole connection.

| Option | Verdict |
|---|---|
| Offer the first request of every stream to the gates | The server sends one block at a time, so a connection would hold places at several disks and use one. It needs a gate that knows about connections |
| Lend the urgency of those behind to the one in front | The large block would still go first |
| Move the most urgent stream's first request to the front | Kept. The longest hold fell to 1.3 s |

A stream with others behind it is no longer capped. `local` stays first come, first served.

## Scale

Spark's `maxSizeInFlight` is in whole MiB, so the demo's scale is 48, which makes it exactly 1. Left at 48 MiB, every task
would ask for all of its input at once, as no full-size task does.

## Two cores

The first run on two vCPUs, which other work also used, had 41 failed fetches under `foreflow` and took 117 s against
`stock`'s 59. The supervisors took starved agents for hung ones and killed them, and a replacement needed 11 to 23 s to start,
which is beyond Spark's retries. With the supervisor telling starved from stuck, the same run had no restart and no failed
fetch, and took 51 s.

That run also showed the meter counting rerun maps' bytes twice, because a SQL query's maps run again under a new stage id.
Tasks are now keyed by shuffle.

A lighter scenario for small machines (scale 192, half the task slots) gave 47.9, 36.3 and 39.0 s for `stock`, `local` and
`foreflow` on the same two vCPUs. The switches still waited for a core most of the time, so it was not kept.

## Each request by itself

Moving the most urgent stream to the front was not enough. Only the front request was known to a gate, and its deadline
began when it got there. Four blocks under a 32 s brake left at 32, 64, 96 and 128 s, past Spark's timeout, and a request for an
idle disk waited behind one for a busy disk.

So the first option above was right after all, with a gate that knows about connections.

| Where the rule "a connection has one disk stream" lives | Verdict |
|---|---|
| In the connection, which offers every stream's first request and withdraws the rest when one is released | One round of the scheduler can release several, and the simulator would need its own copy |
| In the scheduler, which hears of each request once, with its connection and stream | Kept. The simulator runs the same code |

The connection does not rely on the scheduler for either promise. It keeps each stream's order itself, because Spark matches
downloads to replies by order alone and a mistake there is a wrong answer. And it sends any request 100 s after its arrival.

A rate cap also held back the reply to another task's call, for 27 s in one case. A cap now ends when anything waits behind it.

## Pushes

With push-based shuffle, maps upload blocks over the connection that reducers fetch on. The parser took a client's frames
whole, so that a released request could go between any two, and gave up at the first upload. Uploads now stream through, and a
request that is released in the midst of one waits for its end. That fetch counts as held back meanwhile.
