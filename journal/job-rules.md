# Priorities, deadlines and tenants

## The problem

The first version sorted shuffles by rule and passed its unit tests, which looked at the ranks of one plan. The first run
through the simulator showed that it hardly worked. On four hosts, a job that takes 16.5 s alone ended last, at 129 s,
beside another tenant's 40 small jobs: exactly as with no rule. When those jobs came one every 2.5 s it ended at 85 s, and
at 117 s if they had deadlines. A first-come gate gave 30 s.

There were two causes.

- **The order had no memory.** It merged tenants' queues as fair queueing would, but afresh for each plan. A tenant that
  always has a little queued is then always ahead of one large job, whatever it has already had.
- **Rules only seeded the slack.** Lifted reducers, freed slots and feeders all divide slack by 5 to 30, and a flood has
  many more reducers to lift than its victim has.

## The design

Rules make tiers, which take the bits of a rank above the slack, so no heuristic crosses one. With no rules every tier
is 0 and plans are unchanged. Tenants are charged for what was fetched, and the one that has had least goes first. The
charge is in seconds of the whole cluster, so that the limit on credit, 20 s, means the same at any size.

| The job ends at, seconds | Before | After |
|---|---|---|
| A burst from another tenant | 129 | 56 |
| A stream from another tenant | 85 | 21 |
| That stream, with deadlines | 117 | 42 |
| A priority among five rivals (32 s alone) | 72 | 62 |

The makespan moved by under 0.2% in each.

A deadline used to lower the slack by degrees. But by the time that it pressed, the job's rivals had waited long enough at
the gates to be overdue, and overdue fetches go first. So a deadline now presses 46 s early, and all at once.

Small blocks were a third cause. Read-ahead takes shuffles in its own order, so a priority changed nothing: 96 s either
way. It now follows the tiers, four times a second, and the job ends at 28 s.

## What is left

The first and last rows are held up by that same rule: their queues are near 46 s long. With blocks a quarter of the size
the priority job ends at 30.9 s, against 30.4 s alone. Braking lower tiers sooner would shorten the queues, and was not tried.
