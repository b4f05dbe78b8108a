# An example. The rules expect these job names.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alerts.yaml]

scrape_configs:
  - job_name: coastpic
    scheme: https
    tls_config: {ca_file: ca.pem}
    authorization: {credentials_file: token} # from `coastpic credential issue console`
    static_configs:
      - targets: ["n1:8401", "n2:8401", "n3:8401"]

  - job_name: coastpic-feed # its --metrics
    static_configs:
      - targets: ["feed:8410"]

  - job_name: coastpic-site # each agent's --metrics
    static_configs:
      - targets: ["radar-017:8411"]
