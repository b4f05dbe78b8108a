# promtool test rules alerts_test.yaml
rule_files: [alerts.yaml]
evaluation_interval: 10s

tests:
  - name: a node is lost for 40 s, and nobody is woken
    interval: 10s
    input_series:
      - {series: 'up{job="coastpic", instance="n1"}', values: 1x30 0x3 1x60}
      - {series: 'coastpic_ready{job="coastpic", instance="n1"}', values: 1x30 stale _x2 1x60}
      - {series: 'coastpic_ready{job="coastpic", instance="n2"}', values: 1x95}
      - {series: 'coastpic_replica_current{instance="n1", sector="s1"}', values: 1x30 stale _x2 1x60}
      - {series: 'coastpic_replica_current{instance="n2", sector="s2"}', values: 1x95}
      - {series: 'coastpic_replica_current{instance="n3", sector="s2"}', values: 1x95}
      - {series: 'coastpic_witness_current{instance="w", sector="s2"}', values: 1x95}
      - {series: 'coastpic_replica_current{instance="n2", sector="s1"}', values: 1x95}
      - {series: 'coastpic_replica_current{instance="n3", sector="s1"}', values: 1x95}
      - {series: 'coastpic_final_age_seconds{instance="n1", sector="s1"}', values: 11x30 50x3 11x60}
      - {series: 'coastpic_final_age_seconds{instance="n2", sector="s1"}', values: 11x95}
      - {series: 'coastpic_reports_total{site="a", verdict="accepted"}', values: 0+1000x95}
      - {series: 'coastpic_reports_total{site="a", verdict="retry"}', values: 0x30 200x64}
      - {series: 'coastpic_reports_total{site="a", verdict="conflict"}', values: 0x95}
      - {series: 'coastpic_site_heard_timestamp_seconds{instance="n1", site="a"}', values: 0+10x30 300x64}
      - {series: 'coastpic_site_heard_timestamp_seconds{instance="n2", site="a"}', values: _x31 310+10x64}
      - {series: 'coastpic_site_suspect{site="a"}', values: 0x95}
      - {series: 'coastpic_digest_mismatches_total{sector="s1"}', values: 0x95}
      - {series: 'coastpic_mail_failures_total{sector="s1", to="s2"}', values: 0x30 4x64}
      - {series: coastpic_watch_delay_seconds_count, values: 0+1000x95}
      - {series: 'coastpic_watch_delay_seconds_bucket{le="2.0"}', values: 0+1000x95}
      - {series: 'coastpic_history_lost_stretches{sector="s1"}', values: 0x95}
      - {series: 'coastpic_history_store_failing{sector="s1"}', values: 0x30 1x3 0x60}
      - {series: 'coastpic_history_closed_timestamp_seconds{sector="s1"}', values: 0+10x95}
      - {series: coastpic_history_disk_full_timestamp_seconds, values: 0x95}
      - {series: coastpic_certificate_expiry_timestamp_seconds, values: 100000000x95}
      - {series: coastpic_credential_expiry_timestamp_seconds, values: 100000000x95}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[15m])', eval_time: 15m, exp_samples: []}

  - name: everything goes wrong
    interval: 10s
    input_series:
      - {series: 'coastpic_ready{instance="n1"}', values: 0x95}
      - {series: 'up{job="coastpic", instance="n2"}', values: 0x95}
      - {series: 'coastpic_replica_current{instance="n1", sector="s1"}', values: 1x95}
      - {series: 'coastpic_replica_current{instance="n3", sector="s1"}', values: 1x95}
      - {series: 'coastpic_final_age_seconds{sector="s1"}', values: 11+10x95}
      - {series: 'coastpic_reports_total{site="a", verdict="accepted"}', values: 0+100x95}
      - {series: 'coastpic_reports_total{site="a", verdict="retry"}', values: 0+50x95}
      - {series: 'coastpic_reports_total{site="a", verdict="late"}', values: 0+50x95}
      - {series: 'coastpic_reports_total{site="a", verdict="conflict"}', values: 0x80 1x14}
      - {series: 'coastpic_site_suspect{site="a"}', values: 1x95}
      - {series: 'coastpic_site_heard_timestamp_seconds{site="a"}', values: 5x95}
      - {series: 'coastpic_site_suspect{site="never-heard"}', values: 0x95}
      - {series: 'coastpic_digest_mismatches_total{sector="s1"}', values: 0x10 1x84}
      - {series: 'coastpic_mail_failures_total{sector="s1", to="s2"}', values: 0+5x95}
      - {series: coastpic_watch_delay_seconds_count, values: 0+1000x95}
      - {series: 'coastpic_watch_delay_seconds_bucket{le="2"}', values: 0+980x95}
      - {series: 'coastpic_picture_delay_seconds_bucket{revision="first", le="1"}', values: 0+90x95}
      - {series: 'coastpic_picture_delay_seconds_bucket{revision="first", le="2"}', values: 0+100x95}
      - {series: 'coastpic_picture_delay_seconds_bucket{revision="first", le="+Inf"}', values: 0+100x95}
      - {series: 'coastpic_history_lost_stretches{sector="s1"}', values: 1x95}
      - {series: 'coastpic_history_store_failing{sector="s1"}', values: 1x95}
      - {series: 'coastpic_history_disputed_stretches{sector="s1"}', values: 1x95}
      - {series: 'coastpic_history_closed_timestamp_seconds{sector="s1"}', values: 30x95}
      - {series: coastpic_history_disk_full_timestamp_seconds, values: 86400x95}
      - {series: coastpic_certificate_expiry_timestamp_seconds, values: 86400x95}
      - {series: coastpic_credential_expiry_timestamp_seconds, values: 86400x95}
      - {series: 'coastpic_agent_dropped_scans_total{site="a"}', values: 0+1x95}
      - {series: 'coastpic_feed_missing_regions{instance="f1"}', values: 1x95}
      - {series: 'coastpic_feed_unnumbered_tracks{instance="f2"}', values: 7x95}
      - {series: 'coastpic_feed_undelivered_alerts{instance="f1"}', values: 2x95}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="CoastpicNoNodeAnswers"}', value: 1}
          - {labels: '{alertname="CoastpicNodeDown"}', value: 2}
          - {labels: '{alertname="CoastpicRegionHasNoSpare"}', value: 1}
          - {labels: '{alertname="CoastpicReportsNotSaved"}', value: 1}
          - {labels: '{alertname="CoastpicAgentLosesScans"}', value: 1}
          - {labels: '{alertname="CoastpicHistoryLost"}', value: 1}
          - {labels: '{alertname="CoastpicHistoryDisputed"}', value: 1}
          - {labels: '{alertname="CoastpicHistoryNotWritten"}', value: 1}
          - {labels: '{alertname="CoastpicStoreFailing"}', value: 1}
          - {labels: '{alertname="CoastpicDiskWillFill"}', value: 1}
          - {labels: '{alertname="CoastpicCertificateExpires"}', value: 1}
          - {labels: '{alertname="CoastpicTokenExpires"}', value: 1}
          - {labels: '{alertname="CoastpicSiteContradictsItself"}', value: 1}
          - {labels: '{alertname="CoastpicReplicasDisagree"}', value: 1}
          - {labels: '{alertname="CoastpicPicturesStopped"}', value: 1}
          - {labels: '{alertname="CoastpicMailStopped"}', value: 1}
          - {labels: '{alertname="CoastpicPicturesLate"}', value: 1}
          - {labels: '{alertname="CoastpicPicturesSlow"}', value: 1}
          - {labels: '{alertname="CoastpicSiteRefused"}', value: 1}
          - {labels: '{alertname="CoastpicSiteSuspect"}', value: 1}
          - {labels: '{alertname="CoastpicSiteSilent"}', value: 2}
          - {labels: '{alertname="CoastpicFeedIncomplete"}', value: 2}
          - {labels: '{alertname="CoastpicAlertsUndelivered"}', value: 1}

  - name: every replica of one sector is lost
    interval: 10s
    input_series:
      - {series: 'coastpic_final_age_seconds{instance="n1", sector="s1"}', values: 11x20}
      - {series: 'coastpic_final_age_seconds{instance="n4", sector="s2"}', values: 11x5 stale}
    alert_rule_test:
      - eval_time: 90s
        alertname: CoastpicPicturesStopped
        exp_alerts:
          - {exp_labels: {severity: page, sector: s2}, exp_annotations: {summary: No replica of s2 has a current picture.}}
