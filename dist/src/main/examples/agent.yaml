# Host 0 of a Spark standalone cluster. The other hosts differ in `host` and in their certificates.
host: 0
topology: topology.yaml
framework_conf: /opt/spark/conf
gateway:
  services:
    # Executors fetch from 7337 as before. The shuffle service itself has moved to 7338.
    - {port: 7337, listen: "0.0.0.0:7337", server: 7338}
# Change to `active` once `foreflow doctor` passes and the predictions look right.
mode: observe
controllers: [ctl0.example.com:7600, ctl1.example.com:7600, ctl2.example.com:7600]
state: /var/lib/foreflow-agent
status: 0.0.0.0:7612
tls: {authority: authority.pem, certificate: agent0.pem, key: agent0.key}
