# Keeping the tests under 15 minutes on two cores

## The problem

`./mvnw verify` must end within 15 minutes on two cores, without root. At c8344331 it took 15:43 on a node of eight cores, confined to
two with `taskset`, from a clean tree and with the browser's tests.

| Phase | Seconds |
|---|---|
| Tests that start real processes | 501 |
| Other tests | 251 |
| Compiling with the linters, and checking the format | 184 |

It used 1,243 s of processor time, so a third of the two cores idled. Many tests wait for a lease, an election or a timeout.

## What was tried

| Change | Result |
|---|---|
| Build two modules at a time (kept) | 11:46 on a second node, where a serial run beside it took 14:04. That serial run also had the higher thresholds below |
| Three at a time | 12:58 against 13:23 for two, on the first node and a later commit with more tests. Tests that start processes then have less margin, so it was not worth 25 s |
| Only the quick compiler for the archive's test, as for the others (kept) | That test went from 60 s to 31 s on the first node, but had taken 38 and 40 s on the second without it |
| Compile thresholds 4 and 12 times as high | The four longest tests took 11% and 26% longer |
| No bytecode verification, with the fourfold thresholds | 4% longer than with neither |
| A class-data archive for the lab's nodes | 20% less processor time in one small replay, for 11 s to make it. Spark and Hadoop would need archives of their own. Not built |
| The optimising compiler for the simulator's tests | 5 to 12% less processor time. Not kept |

## What is left

The suite needs about 1,200 s of processor time, so ten minutes would take both cores without a pause. The last seven minutes are the
tests of `cli` and `dist`, which come after every other module, and run one at a time on purpose. The smallest replay starts 17 JVMs, at about 3 s of
processor time each, and an idle cluster of two hosts uses 0.9 of a core for its leases and hellos. Two of those at once on two cores could break
the promises that they check. To get much further, some of them would have to become long tests.

At bba3658c the whole took 12:56 on two cores of a busy machine. The run before it had failed, at a load of 65: the first of five cold replicas lost
its majority in `ReplicaTest`, which assumed that it would not. Building two modules at a time makes that likelier. The test now lets a successor take the
rest, once it has shown that it holds all that was acknowledged.
