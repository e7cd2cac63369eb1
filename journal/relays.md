# A relay in each rack

## The problem

Across machines, 2,400 agents gave a p99 of 1,100 to 2,900 ms and tens of thousands of lapsed leases, while the leader's own
threads were a third busy. Its machine could not carry the packets: 105,000 a second with no storm at all.
[fewer-packets.md](fewer-packets.md) had considered a relay and dropped it, because one machine gains nothing from it.

A throw-away skeleton, with mutual TLS and fsync but no planner, came first. It ran on 60 machines for racks and three
controllers, on a quieter day than the product did. Each figure is the p99 in ms of a run of 20 storms of 400,000.

| Skeleton | Over 1 s | At one instant | Agents that lapsed |
|---|---|---|---|
| A connection for each agent | 1,830 | 1,830 | All |
| The same, with the smallest encoding | 1,830 | | 2,135 |
| A relay, 10 bytes up and 10 down for a transfer | 21, 22, 23 | 73, 91, 111 | Up to 120 |
| A relay, 4 + 2 bytes | 26 | 46, 55, 61 | 0 |
| A relay, 2 + 1 bytes | 20 | 32, 39, 41 | 0 |

So bytes alone change nothing, and a relay need only multiplex.

## What the relay is

| Option | Verdict |
|---|---|
| It ends TLS, merges reports and hands leases on | No. It would need a key that speaks for a rack, and could acknowledge what no leader holds. The protocol simulation keeps this as a broken variant, and both checkers catch it |
| **It passes each agent's TLS on, unread** | Kept. To the protocol it is only a slow network, so no promise needs a new argument. The leader still decrypts every renewal, and that did not show as a cost |
| TLS on the trunk as well | No. It would encrypt everything twice, to protect bytes that anyone may send to the same port anyway. A trunk is limited to 256 streams |
| HTTP/2 streams for the trunk | No. The trunk needs a number and a length. Flow control for each stream would add packets, and a stream that is not read is simply cut |
| Inside the agent's process | No. An agent's loop carries shuffle data and restarts at every upgrade |

The relay cannot see what is urgent. Guessing by a record's size would have worked only by accident, so the agent says so, in a
header outside TLS.

Every series of attempts starts with the relays and ends with going straight. The first design went round all three ways in
turn, and so a third of all agents would have landed on a restarted controller directly. For the same reason the relay makes
its trunk when an agent asks, and not on a timer.

## What it took to make it fast

The machines were shared, and for minutes at a time a controller's lost one to three of its eight cores to other tenants. The
same build gave a median of 35 ms in one run and 110 ms in another. Figures are p50 / p99 in ms, for storms over 1 s.

| Step | Result |
|---|---|
| Relays that hold urgent bytes for 2 ms, as the skeleton's did | 37 / 110, over 10 storms, with two badly starved followers |
| Packed columns, and other controllers' machines | 35 / 85, over 8 storms |
| A least gap between a trunk's packets | See below |
| Plans wait out the storm | 21 to 27 / 50 to 61 in quiet storms, from 26 to 36 / 55 to 101 |

**The gap.** The leader answered each rack after every commit, which was 40,000 packets a second, and this network's round trip
goes from 3 to 40 ms at that rate. One run changed the setting every 20 s. These are the medians of its storms:

| Least gap at the relay, and at the leader | p50 | p99 |
|---|---|---|
| None | 113 | 564 |
| 4 ms, 4 ms | 78 | 314 |
| 7 ms, 7 ms | 51 | 130 |
| 7 ms, 7 ms, without the change below | 35 | 112 |
| 11 ms, 11 ms | 42 | 90 |
| 8 ms, 3 ms | 35 | 79 |

The last four are within the noise of each other, and the row for 4 ms may still be recovering from the one before it. Seven
was kept, since on a good network the gap is pure delay.

**Endings that wait for an announcement** (up to 250 ms) would have saved two reports in five. The table shows no gain, so
it was dropped. The patch is in [experiments/late-endings](../experiments/late-endings/README.md).

**The plans.** We had counted only transfers and assignments, as the skeleton did. Counting the leader's output by kind gave, in 5 s
of storms, 96 MB of standing plans, 29 MB of reducers and 15 MB of assignments. A plan is 9 kB, and goes to every host. Sending
only its changes would help less in a storm, where half of its keys are new. So it waits until the storm is over.

**Handshakes.** A rack that changes relay brings 40 TLS handshakes to one shard at once, so they moved to a pool of threads. At first
every server used that pool, and a restarted controller took 15 s to reach its peers, behind 2,400 agents. Only the receivers'
port uses it now, newest first.

## The encoding

One pair of machines carried 45 MB/s, whatever the congestion control, so replicating a storm of one instant costs 24 ms for
each MB. That is most of its time. These sizes are worked out for the benchmark's storms:

| For each transfer | Up and in the log | Down |
|---|---|---|
| Protobuf's varints | 9 bytes | 7 |
| Each column in the bits that its range needs | 6.6 | 1.5 |
| **The same, with sizes cut to ten bits** | 4.7 | 1.5 |

Sizes only weigh a plan, so 0.2% does not matter. Compressing the log in transit would have left the stored format alone, but
exact sizes are nearly random, and are half of it. The skeleton's 2 bytes assumed that a size is a map's factor times a
reducer's, which real outputs need not obey. The price of packing is a second format of entries. The leader allows it only when
every replica has said that it reads it, so a rolling upgrade works, and going back afterwards does not.

## What was left

[A later entry](quicker-storms-and-failovers.md) takes up this section and the two after it.

A storm over 1 s has a p99 of about twice its median, because an agent has one report in flight, and a quarter of its
announcements wait for the answer to the last. Two in flight should bring a quiet storm under 50 ms. It was not built: a
refusal would then have to cancel the report behind it, or the ledger would skip transfers that it later acknowledges.
It would also not cure the worst storms, of 300 ms and more, which decide a run's p99. Those came with stolen processor time, or looked like
one TCP retransmission timeout. A trunk makes a whole rack share such a stall, so lapses come forty at a time.

## The night on 200 hosts

It showed that the pieces work together at that size: ten racks found their relays with no setting, a rack moved to its standby
after a power cut, and no acknowledged transfer was lost across the failover. As a measure of makespan it failed. We sized
the emulated switches by bytes, and they too are limited by packets: each machine's tunnel stopped at about 40,000 a second. A
higher `scale` would have needed a third of the packets.

It also found something that no smaller run had: on one host, four small fetches to a rack that was cut off held a disk's four
slots for the whole cut. The gate takes slots from readers that have stopped, and why it did not here was not found then.

Lapses were frequent, one for each agent every 14 s. Half of the hosts had one core for their tasks, disks, agent and
sometimes a relay, and a relay that waits for its core costs the whole rack its leases. That is the likely cause, and was not proved.

## One machine got worse

With relays in the benchmark, 10,000 hosts on one machine went from a p99 of 25 to 107 ms to one of 3 to 12 s. That machine was
already using 20 of its 32 vCPUs for renewals. A relay adds a hop to each, TLS or not, and relayed agents renew every 64 ms at that
size, where direct ones wait 80. The host was also busier than before, and the planner had changed. With `--direct`, on a quiet host, the same commit (f66fd41) gave
54, 35 and 21 ms, which clears the planner. Relays on a quiet host were not tried, nor an 80 ms period behind them.

The figures on one machine before relays were:

| Options | p50 | p99 | Max | First storm's max | Lapses | Target |
|---|---|---|---|---|---|---|
| `--spread 1s` | 4.4 | 12 | 36 | 32 | 0 | p99 25, max 50: met |
| `--spread 1s --sizes-first` | 4.1 | 10 | 37 | 21 | 0 | The same: met |
| none: one instant | 32, 29, 27 | 62, 43, 40 | 68, 47, 47 | 68, 39, 42 | 0 | p99 50: **met in two runs of three**. First storm 100: met |
| `--live 10000000 --repeat 45 --sizes-first` | 29 | 41 | 49 | 45 | 0 | Max 50, with snapshots: met |
| `--hosts 10000 --fetches 2000000 --spread 2s` | 8.0, 7.6, 8.1 | 107, 25, 32 | 2,086, 439, 401 | 2,086, 49, 47 | 12,867, 603, 112 | p99 50: **met in two runs of three**. No lapse: **missed** |

Both runs that missed were their commit's first on a newly started machine, and in both the first storm was the slowest.
The cause may be memory that the machine had never touched.

With 10,000 hosts the benchmark keeps about 20 of the 32 vCPUs busy, most of them with renewals, and a stall of 70 ms at
either end is a lapse. In a storm of one instant, the load generator hands a fetch to the agent's client 12 to 27 ms late
at the 99th percentile. That is counted.

The busiest link held at most 1.010 times the least possible in any storm of the runs that were repeated, where hashing would
have left up to 1.035. The fullest leaf held 236 rules, or 996 with 10,000 hosts, and none was refused.

Against commit 22b2b21:

The repeated runs above, of c278812 with `--seed 7`, alternated with these. The others are of 2954ccc, with `--seed 8`.
Some of the gain is the load generator's, whose garbage collection no longer falls in a storm.

| 22b2b21 | p50 | p99 | First storm's max | Lapses |
|---|---|---|---|---|
| One instant | 29, 28, 28 | 94, 55, 54 | 97, 66, 65 | 0 |
| 10,000 hosts, 3 storms | 984, 73, 39 | 6,033, 3,490, 3,439 | 3,727, 2,163, 1,950 | 70,730, 25,819, 18,600 |

Losing the leader, and overload:

One run each.

| Options | Result |
|---|---|
| `--repeat 3 --fault kill` | Nothing lost. All had fallen back after 159 ms, and all 800,000 live transfers were placed again after 718 ms |
| `--repeat 3 --fault pause` | Nothing lost. 164 ms and 693 ms |
| `--fetches 4000000 --repeat 2` | No election, 3,429 refusals, and all placed within 414 ms. The leader's heap was 847 MB with 8,000,000 live. There were 56 lapses |

