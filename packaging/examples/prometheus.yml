# Scrape every control host: whichever is the coordinator speaks for the whole cluster.
rule_files: [/usr/share/gangway/alerts.yml]
scrape_configs:
  - job_name: gangway
    scheme: https
    tls_config:  # gangway certs issue pki --role viewer prometheus
      ca_file: /etc/prometheus/gangway/ca.pem
      cert_file: /etc/prometheus/gangway/prometheus.pem
      key_file: /etc/prometheus/gangway/prometheus.key
    static_configs:
      - targets: ["10.0.0.1:7443", "10.0.0.2:7443", "10.0.0.3:7443"]
