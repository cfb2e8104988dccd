# One job for each cluster. The targets are the nodes' --http addresses.
# With a name that starts with "embedps", the alerts also know nodes that have not answered for over a day.
global:
  scrape_interval: 10s
  evaluation_interval: 10s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: embedps
    static_configs:
      - targets: ["host-a:7480", "host-b:7480", "host-c:7480"]
  # One job for each `embedps follow --http`, with a name that starts with "follow".
  # - job_name: follow
  #   static_configs:
  #     - targets: ["host-d:7481"]
  # One for each `embedps snapshot --every --http`, with a name that starts with "backup".
  # - job_name: backup
  #   static_configs:
  #     - targets: ["host-d:7482"]
  # And one for the gateways' --http addresses.
  # - job_name: gateway
  #   static_configs:
  #     - targets: ["host-e:7580"]
