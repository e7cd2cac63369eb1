# One disk of the 96 falls to a quarter of its speed, and stays there.
base: 32-hosts
events:
  - {kind: slow-disk, at_s: 15, speed: 0.25}
