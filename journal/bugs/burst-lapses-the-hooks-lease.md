# A burst of requests made the hook's lease lapse

**Found by** a model that tested the scheduler's fixes, as the trigger of [a stall beside a hung disk](hung-disk-stalls-handler-at-once.md).

**Causes.** Logs of both JVMs' pauses and of the agent's tasks showed two.

- The agent heard a whole pipe of events in one task of its loop. That took up to 166 ms, and no renewal could go meanwhile.
- The server collected garbage for 100 to 220 ms. Its threads then judged the lease before the hook had read the renewals that were waiting.

**Fix.** The agent hears a hook for 5 ms at a time. A hook whose JVM has stood still for over 50 ms gives its reader 25 ms to catch up.
That prolongs a renewal only once, and never a mark.

These are the requests that went for a lapse, in each run. A new agent and a new ShuffleHandler with 32 threads shared four cores of an overloaded machine, and each reducer asked for 20 maps.

| Reducers at once | Before | The hook's fix alone | Both |
|---|---|---|---|
| 1,600 | 71, 247, 72 | 37, 4, 232, 64, 42, 52, 21, 164 | 1, 14, 9, 0 |
| 110 | 45, 50, 33, 30, 23, 59 | | 0, 0, 0, 28, 30, 28 |

In each lapse that was left, one of the agent's tasks had taken 58 to 116 ms, of which it ran for at most 24. The agent's collections and its waits for a core each reached about 50 ms.
Such an agent has stalled, and the hook must let go.

**Tests.** `HookDoorTest.aBurstOfEventsLeavesTheLoopTurnsAndIsHeardInOrder`, `GateTest.aPauseOfTheServerLetsNothingGo` and `pausesKeepRequestsForASilentAgentOnlyOnce`.
