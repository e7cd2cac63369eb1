# A late planner

## The problem

A leader whose planner is slow must lose its agents within 200 ms. [The feed](one-feed.md) did that by renewing no lease once the planner was 30 ms late, and gave it 0.1 ms for each host before it counted as late. That was wrong in both directions.

- With 2,400 hosts, agents followed a late planner for 440 ms, and with 10,000 for 1.2 s.
- A renewal that was withheld at 30 ms left a lease that might be 50 ms old already. So a planning thread that lost its core for about 110 ms ended leases, though the promise allows 190.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A flat 30 ms | A sound round took 69 ms at 2,400 hosts and 306 at 10,000, so leases would end in every round of a large cluster |
| Cut each round into slices of a few milliseconds | Every loop of the planner would need a place to resume. A planner that is slow in all its slices would never count as late |
| **Shorten each renewal by the planner's lateness** | Chosen. It takes one number in the excerpt, which the seal already covers |

Every lease then ends 190 ms after the planner's work was due, whenever its nonce was sent. Work that is done before then costs nothing.

**When a plan is due.** At first a round could take as long as the one before it, up to half of its interval. Reports that came meanwhile then waited up to a second under a valid lease, which weakened the promise.
[That allowance is gone](promises-of-fallback.md), and a plan is due when its round begins.

## What went wrong on the way

- **Keys grant a whole lease**, from the session's first nonce. A session that began under a late planner would be followed for up to 320 ms, so no keys leave while leases are shortened.
- **A shortened lease must be topped up** at the next beat, and not at the next nonce. Without that, a pause of 150 ms still ended leases.

Each of the two, and the old stop at 30 ms, was put back in turn, and `LapseTest` failed each time. `BrokenMechanismTest` takes the shortening out of the frames.
