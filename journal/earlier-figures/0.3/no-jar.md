# The service's log against the hook

An agent that [follows the service's log](../../../docs/no-jar.md) keeps nearly all of the hook's gain on one shuffle.

unshare -n sh -c 'ip link set lo up; experiments/no-jar/race.py DISK direct hook log log+kill'

400 reducers, eight at a time, fetch 1,200 MB in blocks of 50 kB from Spark's own service, on one [spindle](../../../lab/spindle/README.md). The agent has 400 MB.
These are seconds, of runs in turn on a busy machine of 32 cores.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| No agent, `read_ahead_kb` 128 | 76.0 | 77.9 | 78.2 |
| No agent, `read_ahead_kb` 4096, with memory for the whole shuffle | 12.2 | 12.2 | 11.8 |
| The hook | 9.8 | 10.0 | 10.3 |
| The log | 10.7 | 10.7 | 10.5 |
| The log, with the agent killed once | 14.6 | 15.1 | 14.6 |
