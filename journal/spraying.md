# Spraying packets over the spines

**Problem.** In [the site's night](site-night.md) one connection can fill an uplink, and a rack has about as many connections as uplinks. Hashed ones collide while other links idle.
[Earlier work](steering-real-tcp.md#why-the-night-stays-far-from-the-bound) found that choosing a path for each gains little, and assumed that TCP would take several paths at once for loss. It was never tried.

**Decision.** It was built, and is [not kept](#why-it-is-not-kept). With [the patch](../experiments/spraying/README.md), [the rules that steer around weak uplinks](around-weak-uplinks.md) give each packet the next spine's mark. It follows no load, so it cannot oscillate, and switches need no new rule.

## A reduce stage's traffic alone

[A script](../experiments/spraying/README.md) plays 18 slots on the benchmark's routers, on four cores of one machine. A task fetches 14 MB, waits for a second on average, and writes 14 MB to another rack. These are seconds, in two rounds in turn.

| | Fetch | Write | Task |
|---|---|---|---|
| Hashed | 0.26, 0.24 | 0.67, 0.69 | 1.93, 1.93 |
| Sprayed | 0.21, 0.21 | 0.37, 0.42 | 1.58, 1.63 |
| Each uplink as fast as a host's link | 0.10, 0.12 | 0.09, 0.09 | 1.19, 1.21 |

So spraying wins nearly half of what the uplinks cost. On a machine with a load of 180 it lost, by 4.3 s to 2.7, in the one round that ended.

## A night

On separate machines [the tunnels bind before the uplinks do](what-writes-wait-for.md#tables). So these runs have uplinks of 140 Mbit/s in place of 333, and are otherwise `healthy`. Each is one run of seed 61, with a prototype for four spines, and with every answer right.

| | Makespan | Mean job | Slowest 1% of fetches | Steered | Dropped packets | An agent's processor time |
|---|---|---|---|---|---|---|
| Hashed, but for large fetches | 238 | 57.8 | 4.1 to 38 s | 1% | 44,664 | 41.5 |
| Sprayed | **194** | 49.3 | 2.8 to 11 s | 89% | 20,538 | 45.0 |

With uplinks of 333 Mbit/s, and with eight times that, the same machines took 190 and 192 s. The uplinks carried 19.9 GB against 19.4, and we take the difference for packets sent twice.

## Why it is not kept

- **That one pair is not enough.** Runs on those machines differ by about as much, and the pair was not repeated. With the shipped uplinks on one machine, even unlimited links gain only about 6 s, and spraying was not raced there.
- **It lost under faults**, in one run each: 234 s against 201 with a weak uplink, though on more disturbed machines. With a dead uplink whose ports stayed up it took 189 s, against 161 hashed and 180 for Spark alone.
- A real uplink is usually faster than a host's link, and has hundreds of connections. Hashing then spreads them well.
- It has not met a hardware switch, a network card that merges packets, or BBR, under which [moves cost much more](steering-real-tcp.md#what-the-prototype-had-shown).
- Without counters a weak uplink is never found, and slows every connection instead of some.
