# The slow disk, the controllers' leader killed for good, and a host that is gone for a minute.
base: 32-hosts
events:
  - {kind: slow-disk, at_s: 15, speed: 0.25}
  - {kind: killed-leader, at_s: 45}
  - {kind: crash, at_s: 60, for_s: 60}
