# Cheaper leases, and overload that feeds itself

## The question for separate machines

One idle machine of 32 vCPUs was given a night of 10,000 hosts twice. Both times the load generator's threads were 200 ms late in the first second, and seconds late soon after, while the leader's shards and commits
stayed under 60 ms. So that machine cannot say: **does one leader serve 10,000 hosts, and on how many cores?**

A thread that played 416 agents fell behind, and one that plays 150 does not. The smallest rig is therefore three controllers, and ten machines of 8 vCPUs that play 1,000 hosts each on seven threads.
