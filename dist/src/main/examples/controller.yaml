# For a cluster with a topology file. `foreflow init` writes the file for hosts that join by themselves.
# The first of three replicas. The others differ in `id` and in their certificates.
topology: topology.yaml
listen: 0.0.0.0:7600
status: 0.0.0.0:7602
replica:
  id: 0
  peers: [ctl0.example.com:7601, ctl1.example.com:7601, ctl2.example.com:7601]
  directory: /var/lib/foreflow-controller
tls: {authority: authority.pem, certificate: controller0.pem, key: controller0.key}
