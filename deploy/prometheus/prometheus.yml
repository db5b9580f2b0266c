# A response window lasts 30 s, so the scrape interval is short.
global:
  scrape_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: vireo
    file_sd_configs:
      # Lists the metrics_listen_address of each node. See docs/operating/monitoring.md.
      - files: [targets.json]
