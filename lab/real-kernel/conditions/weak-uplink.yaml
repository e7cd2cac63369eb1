# One of the twelve uplinks has a quarter of its rate, and routing does not notice.
base: healthy
events:
  - {kind: weak-uplink, at_s: 0, speed: 0.25}
