# `page` means that a promise is being broken or data is at stake. `warn` means that the slack is gone.
# The rules are for one cluster with three replicas of each sector.
groups:
  - name: reports are saved
    rules:
      - alert: CoastpicNoNodeAnswers
        expr: absent(coastpic_ready == 1)
        for: 15s
        labels: {severity: page}
        annotations:
          summary: No node is ready, so no picture is published, and reports may not be saved.
      - alert: CoastpicNodeDown
        expr: up{job="coastpic"} == 0 or coastpic_ready == 0
        for: 1m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} is down or not ready. Its /readyz says why."
      - alert: CoastpicRegionHasNoSpare
        expr: sum by (sector) (coastpic_replica_current or coastpic_witness_current) < 3
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: "One more failure would stop {{ $labels.sector }}. Run coastpic status."
      - alert: CoastpicReportsNotSaved
        expr: sum(rate(coastpic_reports_total{verdict="retry"}[1m])) > 0.1 * sum(rate(coastpic_reports_total[1m]))
        for: 30s
        labels: {severity: page}
        annotations:
          summary: Over a tenth of the reports must be sent again. A sector lacks a majority, or the nodes are overloaded.
      - alert: CoastpicAgentLosesScans
        expr: increase(coastpic_agent_dropped_scans_total[10m]) > 0 or increase(coastpic_agent_disk_failures_total[10m]) > 0
        labels: {severity: page}
        annotations:
          summary: "The agent of {{ $labels.site }} cannot keep its scans until they are saved. Its spool is full, or its disk is failing."
      - alert: CoastpicHistoryLost
        expr: max by (sector) (coastpic_history_lost_stretches) > 0
        labels: {severity: page}
        annotations:
          summary: "No node has a whole copy of part of the history of {{ $labels.sector }}. Run coastpic verify, and keep your backups."
      - alert: CoastpicHistoryDisputed
        expr: max by (sector) (coastpic_history_disputed_stretches) > 0
        labels: {severity: page}
        annotations:
          summary: "A replica computes other pictures than the history of {{ $labels.sector }} has. Run coastpic status, and suspect the machine that stored them."
      - alert: CoastpicHistoryNotWritten
        expr: time() - (coastpic_history_closed_timestamp_seconds > 0) > 300
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is not writing the history of {{ $labels.sector }}, so its log cannot be trimmed. Run coastpic status."
      - alert: CoastpicStoreFailing
        expr: coastpic_history_store_failing > 0
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} cannot use the store, so older history cannot be read, and its disk fills. Run coastpic status."
      - alert: CoastpicDiskWillFill
        expr: (coastpic_history_disk_full_timestamp_seconds > 0) - time() < 2 * 86400
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: "The disk of {{ $labels.instance }} will fill within two days. Add room, or shorten the retention."
      - alert: CoastpicCertificateExpires
        expr: coastpic_certificate_expiry_timestamp_seconds - time() < 60 * 86400
        labels: {severity: warn}
        annotations:
          summary: "The certificate of {{ $labels.instance }} ends within 60 days. Run coastpic init again, and copy its node.pem and node.key."
      - alert: CoastpicTokenExpires
        expr: min by (id, holder) (coastpic_credential_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warn}
        annotations:
          summary: "The token of {{ $labels.holder }} ends within 30 days. Issue another, and then revoke {{ $labels.id }}."

  - name: each report counts once
    rules:
      - alert: CoastpicSiteContradictsItself
        expr: sum by (site) (increase(coastpic_reports_total{verdict="conflict"}[5m])) > 0
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.site }} sent one report twice with different values. Two programs may be sending as that site."

  - name: replicas agree
    rules:
      - alert: CoastpicReplicasDisagree
        expr: sum by (sector) (increase(coastpic_digest_mismatches_total[1h])) > 0
        labels: {severity: page}
        annotations:
          summary: "Replicas of {{ $labels.sector }} computed different finals. Keep the nodes' logs, and run coastpic verify."

  - name: pictures are on time
    rules:
      # A console needs only one replica, so one that is slow, or catching up, breaks no promise. The series vanishes with the last replica.
      - alert: CoastpicPicturesStopped
        expr: |
          min by (sector) (coastpic_final_age_seconds) > 15
            or (max by (sector) (present_over_time(coastpic_final_age_seconds[7d])) unless on (sector) coastpic_final_age_seconds)
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "No replica of {{ $labels.sector }} has a current picture."
      - alert: CoastpicMailStopped
        expr: sum by (sector, to) (increase(coastpic_mail_failures_total[1m])) > 10
        for: 1m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.sector }} cannot reach {{ $labels.to }}. Their border may double, drop or rename vessels."
      - alert: CoastpicPicturesLate
        expr: |
          sum(increase(coastpic_watch_delay_seconds_count[2m]))
            - sum(increase(coastpic_watch_delay_seconds_bucket{le=~"2(.0)?"}[2m]))
            > 0.01 * sum(increase(coastpic_watch_delay_seconds_count[2m]))
        labels: {severity: page}
        annotations:
          summary: Over 1% of the pictures reach consoles more than 2 s after their time.
      - alert: CoastpicPicturesSlow
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(coastpic_picture_delay_seconds_bucket{revision="first"}[5m]))) > 1
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} takes over half of the 2 s allowed to compute a picture. It needs more cores, or fewer sectors."
      - alert: CoastpicSiteRefused
        expr: sum by (site) (rate(coastpic_reports_total{verdict=~"late|invalid"}[2m])) > 0.1 * sum by (site) (rate(coastpic_reports_total[2m]))
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: "Over a tenth of the reports of {{ $labels.site }} are late or invalid. Check its link and its clock."

  # Consistency can be measured only against the truth, which a live coast lacks. These are its warning signs.
  - name: uncertainty is honest
    rules:
      - alert: CoastpicSiteSuspect
        expr: max by (site) (coastpic_site_suspect) == 1
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.site }} disagrees with its neighbours by more than it admits. coastpic status says how."
      - alert: CoastpicSiteSilent
        expr: |
          time() - max by (site) (coastpic_site_heard_timestamp_seconds) > 60
            or (max by (site) (coastpic_site_suspect) unless on (site) coastpic_site_heard_timestamp_seconds)
        for: 1m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.site }} sends nothing, so vessels that only it could see are missing."

  - name: feeds are whole
    rules:
      - alert: CoastpicFeedIncomplete
        expr: up{job="coastpic-feed"} == 0 or coastpic_feed_missing_regions > 0 or coastpic_feed_unnumbered_tracks > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "The feed at {{ $labels.instance }} is down, lacks a region, or has more tracks than its format has numbers."
      - alert: CoastpicAlertsUndelivered
        expr: coastpic_feed_undelivered_alerts > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The webhook of {{ $labels.instance }} has been refusing alerts, or falling behind, for a minute."
