global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: foreflow
    scheme: https
    tls_config:
      ca_file: authority.pem
      cert_file: operator0.pem
      key_file: operator0.key
      server_name: foreflow
    static_configs:
      - targets: [ctl0.example.com:7602, ctl1.example.com:7602, ctl2.example.com:7602]
      - targets: [worker0:7612, worker1:7612, worker2:7612, worker3:7612]
