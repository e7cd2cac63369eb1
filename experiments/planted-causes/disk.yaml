base: small.yaml
events: [{kind: slow-disk, at_s: 0, speed: 0.04}]
