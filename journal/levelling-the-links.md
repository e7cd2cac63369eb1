# Levelling the links with a few choices

Once [paths followed from the plan](derived-assignments.md), a storm's busiest link had 1.036 times the least possible load, where hashing had 1.040 and the earlier design at most 1.014.

## Why dealing did not help

A host deals its transfers to the spines in turn. That evens out their number on its own uplinks. But the busiest links lead into the rack with the most reducers, and each host sends only about 20 transfers there, whose sizes differ a hundredfold.

Having each host deal by bytes for each destination was considered, and not built. With log-normal sizes, one transfer in 40 makes half of the variance, and a host has too few others to set against it. The leader could also no longer work a path out from a transfer's number.

## What was done

The leader knows the bytes on every link, and could already send a path for a single transfer. `Levelling` picks transfers in proportion to the square of their size, about one in 64. It sends a path only if the dealt one would leave a link over 0.5% above its rack's mean.
[The figures](../docs/performance/storm.md#balance) are as good as those of the earlier design, with a message for 0.6% of the transfers.

Both sides drop these choices when a plan has weights, so no message has to take one back when a link fails. Links are not levelled while any is weak. An agent of 0.3.0 ignores the choices.

## What failed

At first every link was levelled. That failed 19 of `SteadyLoadTest`'s 146 runs, which require that 100 running transfers stop moving. Now a link needs 256 live transfers.
