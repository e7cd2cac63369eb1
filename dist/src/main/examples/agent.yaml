# For a cluster with a topology file. `foreflow init` writes the file of hosts that join by themselves.
# Host 0. The other hosts differ in `host` and in their certificates.
host: 0
topology: topology.yaml
# On YARN, Hadoop's directory, such as /etc/hadoop/conf.
framework_conf: /opt/spark/conf
# Where it meets the hook in the shuffle service. `foreflow hook` prints the JVM option that loads one.
hook: /run/foreflow
# It measures fetches and schedules none, until `foreflow mode active`.
mode: observe
controllers: [ctl0.example.com:7600, ctl1.example.com:7600, ctl2.example.com:7600]
state: /var/lib/foreflow-agent
status: 0.0.0.0:7612
tls: {authority: authority.pem, certificate: agent0.pem, key: agent0.key}
