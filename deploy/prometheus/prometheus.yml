# One exporter reports the whole cluster.
rule_files:
  - alerts.yml
scrape_configs:
  - job_name: epochstore
    scrape_interval: 30s
    scrape_timeout: 20s
    static_configs:
      - targets: ["127.0.0.1:9740"]
