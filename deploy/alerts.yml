# Example Prometheus alerts for one cluster, scraped as job="escrowd", and its proxies, as job="escrowd-proxy".
# docs/monitoring.md and docs/proxy.md describe the metrics, and each runbook annotation names a section of docs/runbook.md.
groups:
  - name: escrowd
    rules:
      - alert: EscrowdShardHalted
        expr: max by (shard) (escrowd_shard_halted) == 1
        labels: {severity: page}
        annotations:
          summary: "Shard {{ $labels.shard }} has lost committed state and sells nothing"
          runbook: halted-shard

      - alert: EscrowdReplicaStalled
        expr: escrowd_replica_stalled == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} leads {{ $labels.shard }} but commits nothing, or its disk hangs"
          runbook: shard-that-commits-nothing

      - alert: EscrowdShardWithoutLeader
        expr: count by (shard) (escrowd_replica_role) unless count by (shard) (escrowd_replica_role{role="leader"})
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Shard {{ $labels.shard }} has no leader, so its ids get 503"
          runbook: read-the-status

      - alert: EscrowdReplicaNotServing
        expr: escrowd_replica_problem == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The replica of {{ $labels.shard }} on {{ $labels.instance }} cannot serve"
          runbook: node-that-is-not-ready

      - alert: EscrowdShardUnderReplicated
        expr: max by (shard) (escrowd_shard_voters) < scalar(max(escrowd_configured_replicas))
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Shard {{ $labels.shard }} has {{ $value }} working voters, and stops at the next failure"
          runbook: dead-node

      - alert: EscrowdCopyLagging
        expr: max by (shard) (escrowd_copy_lag_seconds) > 10
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "No other site has the last {{ $value | humanizeDuration }} of the writes of shard {{ $labels.shard }}"
          runbook: lagging-copy

      - alert: EscrowdCopyDiverged
        expr: max by (shard) (escrowd_diverged_copies) > 0
        labels: {severity: page}
        annotations:
          summary: "Shard {{ $labels.shard }} has lost writes that its off-site copy has, and can oversell"
          runbook: diverged-copy

      - alert: EscrowdNodeDown
        expr: up{job="escrowd"} == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped"
          runbook: dead-node

      # The second term excludes a single dead node, which causes no lasting 503.
      - alert: EscrowdSiteUnreachable
        expr: |
          sum by (site) (escrowd_links{state="unreachable"}) > 0
            and on () sum(rate(escrowd_answers_total{result=~"rights_unreachable|home_unreachable"}[1m])) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Requests get 503 while {{ $value }} paths to nodes of {{ $labels.site }} are down"
          runbook: unreachable-site

      - alert: EscrowdLinkRelayed
        expr: sum by (site) (escrowd_links{state="relayed"}) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Traffic to {{ $labels.site }} is relayed through a third site or node"
          runbook: cut-off-site

      # The first ratio counts grants. An overloaded node rejects a request before it reads the body, so the
      # second counts HTTP requests and streams' messages.
      - alert: EscrowdGrantsUnavailable
        expr: |
          sum(rate(escrowd_answers_total{operation="grant", result=~".*_unreachable|overloaded|recovering|timeout"}[5m]))
            / sum(rate(escrowd_answers_total{operation="grant"}[5m])) > 0.01
          or
          sum(rate(escrowd_rejections_total{result="overloaded"}[5m]))
            / sum(rate(escrowd_rejections_total{result="overloaded"}[5m])
              or rate(escrowd_http_request_duration_seconds_count{route="/v1/stream"}[5m])
              or rate(escrowd_http_request_duration_seconds_count{method="POST", route=~"/v1/grants.*|/v1/batch"}[5m])) > 0.01
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of grant requests get 503"
          runbook: slow-or-failing-grants

      - alert: EscrowdShedding
        expr: increase(escrowd_shed_total[5m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} drops connections or requests for reason={{ $labels.reason }}"
          runbook: shedding

      # Raise the threshold above the longest round trip between sites if clients use bare ids.
      - alert: EscrowdGrantsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(escrowd_http_request_duration_seconds_bucket{route=~"/v1/grants|/v1/batch|/v1/stream"}[5m]))) > 0.25
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The p99 wait for a grant is {{ $value | humanizeDuration }}"
          runbook: slow-or-failing-grants

      - alert: EscrowdFrequentElections
        expr: increase(escrowd_elections_total[15m]) > 20
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps starting elections; check its site's disks and network"
          runbook: slow-or-failing-grants

      - alert: EscrowdCertificateExpiring
        expr: escrowd_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days"
          runbook: expiring-certificate

      - alert: EscrowdDiskFilling
        expr: escrowd_disk_available_bytes / escrowd_disk_size_bytes < 0.2
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The data disk of {{ $labels.instance }} is over 80% full"
          runbook: full-disk

  - name: escrowd-proxy
    rules:
      - alert: EscrowdProxyNotReady
        expr: escrowd_proxy_ready == 0 or up{job="escrowd-proxy"} == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The proxy {{ $labels.instance }} is down or reaches no ready node"
          runbook: proxy

      # Nodes never see most of these calls, so their alerts do not cover them.
      - alert: EscrowdProxyCallsFailing
        expr: |
          sum by (instance) (rate(escrowd_proxy_results_total{result=~"no_response|http_error|unavailable|home_unreachable|recovering|timeout|overloaded|unauthorized"}[2m]))
            / sum by (instance) (rate(escrowd_proxy_results_total[2m])) > 0.01
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the calls through {{ $labels.instance }} fail"
          runbook: proxy
