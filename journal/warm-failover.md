# A warm failover

## The question for separate machines

On one machine a trunk has no delay and no limit on its packets, and three replicas share a disk. The feed has never run anywhere else. **Over a real network, is a night of 2,400 hosts placed within 50 ms,
and does a failover stay within 500, or what does that network allow?** The smallest rig is three controllers, and six machines that play ten racks each.
