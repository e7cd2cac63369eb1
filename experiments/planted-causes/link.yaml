base: small.yaml
events: [{kind: weak-uplink, at_s: 0, speed: 0.05}]
