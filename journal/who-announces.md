# Who announces a transfer

## The problem

A transfer needs a size and two ends. The source host knows the size, seconds early, from the index file. Only the
destination knows that a reducer has started there, about 12 ms before its first fetch. Somebody has to join the two.

## Options

These were weighed on paper before anything was built, because every other module depends on the answer.

| | Join at the controller | Join at the source (chosen) |
|---|---|---|
| What agents send | Every output's partition sizes, and reducer sightings | Bytes by disk for each shuffle, and sightings |
| What the controller holds | A maps-by-partitions matrix: 8 GB of offsets for one host with 100,000 outputs of 10,000 partitions, unless small blocks are filtered out | Totals, and live large transfers |
| From sighting to assignment | One trip, and a commit | Two trips, and a commit |
| A transfer's name | (shuffle, map, partition) | (host, incarnation, sequence) |

## Why the source

The extra trip costs only the fetches that a reducer opens at once: five, of typically fifty or more. Those are covered by
the standing plan. In exchange, a transfer is announced, fetched and ended on one host, which numbers its transfers
densely. The ledger is then an append-only column for each host, a replay is recognised by one comparison, and small blocks
never reach the controller. Read-ahead also needs the sightings at the source, so they had to be relayed there anyway.

The risk was `predicted_share`. The first real replay of a small night measured 0.99, and real Spark 0.99.

## What follows from it

Sightings, demand and advice are soft state, which the controller passes between agents and the planner without reading.
The planner's messages could therefore change many times without touching sessions, the log or its stored format.
