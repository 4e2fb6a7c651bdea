# Run with `make test-alerts`.
rule_files: [alerts.yml]
tests:
  - name: a healthy shard raises nothing
    interval: 1m
    input_series:
      - {series: 'escrowd_replica_role{instance="a", shard="fra/0", role="leader"}', values: 1x20}
      - {series: 'escrowd_replica_role{instance="b", shard="fra/0", role="follower"}', values: 1x20}
      - {series: 'escrowd_replica_problem{instance="b", shard="fra/0"}', values: 0x20}
      - {series: 'escrowd_shard_voters{instance="a", shard="fra/0"}', values: 3x20}
      - {series: 'escrowd_shard_halted{instance="a", shard="fra/0"}', values: 0x20}
      - {series: 'escrowd_configured_replicas{instance="a"}', values: 3x20}
      - {series: 'escrowd_links{instance="a", site="iad", state="unreachable"}', values: 1x20}
      - {series: 'escrowd_answers_total{instance="a", operation="grant", result="sold_out"}', values: 0+600x20}
      - {series: 'escrowd_answers_total{instance="a", operation="grant", result="home_unreachable"}', values: 0x20}
      - {series: 'escrowd_shed_total{instance="a", reason="queue_timeout"}', values: 7x20}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}

  - name: one burst of shedding raises an alert
    interval: 1m
    input_series:
      - {series: 'escrowd_shed_total{instance="a", reason="queue_timeout"}', values: 0 0 40 40}
    alert_rule_test:
      - eval_time: 3m
        alertname: EscrowdShedding
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a, reason: queue_timeout}
            exp_annotations: {summary: a drops connections or requests for reason=queue_timeout, runbook: shedding}

  - name: a node that rejects every request raises an alert
    interval: 1m
    input_series:
      - {series: 'escrowd_rejections_total{result="overloaded"}', values: 0+600x10}
    alert_rule_test:
      - eval_time: 10m
        alertname: EscrowdGrantsUnavailable
        exp_alerts: [{exp_labels: {severity: page}, exp_annotations: {summary: 100% of grant requests get 503, runbook: slow-or-failing-grants}}]

  - name: an unsettled recovery raises the alerts of nodes and proxies
    interval: 1m
    input_series:
      - {series: 'escrowd_answers_total{operation="grant", result="recovering"}', values: 0+600x10}
      - {series: 'escrowd_proxy_results_total{instance="a", result="recovering"}', values: 0+600x10}
    alert_rule_test:
      - eval_time: 10m
        alertname: EscrowdGrantsUnavailable
        exp_alerts: [{exp_labels: {severity: page}, exp_annotations: {summary: 100% of grant requests get 503, runbook: slow-or-failing-grants}}]
      - eval_time: 10m
        alertname: EscrowdProxyCallsFailing
        exp_alerts: [{exp_labels: {severity: page, instance: a}, exp_annotations: {summary: 100% of the calls through a fail, runbook: proxy}}]

  - name: rejected batches are compared with served batches, and not with their items
    interval: 1m
    input_series:
      - {series: 'escrowd_rejections_total{result="overloaded"}', values: 0+60x10}
      - {series: 'escrowd_http_request_duration_seconds_count{method="POST", route="/v1/batch"}', values: 0+180x10}
      - {series: 'escrowd_http_request_duration_seconds_count{method="GET", route="/v1/grants/{id}"}', values: 0+180000x10}
      - {series: 'escrowd_answers_total{operation="grant", result="ok"}', values: 0+180000x10}
    alert_rule_test:
      - eval_time: 10m
        alertname: EscrowdGrantsUnavailable
        exp_alerts: [{exp_labels: {severity: page}, exp_annotations: {summary: 25% of grant requests get 503, runbook: slow-or-failing-grants}}]

  - name: rare overload and invalid requests raise nothing
    interval: 1m
    input_series:
      - {series: 'escrowd_rejections_total{result="overloaded"}', values: 0+1x10}
      - {series: 'escrowd_rejections_total{result="invalid_request"}', values: 0+600x10}
      - {series: 'escrowd_http_request_duration_seconds_count{method="POST", route="/v1/grants"}', values: 0+600x10}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 10m, exp_samples: []}

  - name: slow batches raise an alert
    interval: 1m
    input_series:
      - {series: 'escrowd_http_request_duration_seconds_bucket{route="/v1/batch", le="0.5"}', values: 0x10}
      - {series: 'escrowd_http_request_duration_seconds_bucket{route="/v1/batch", le="1"}', values: 0+600x10}
      - {series: 'escrowd_http_request_duration_seconds_bucket{route="/v1/batch", le="+Inf"}', values: 0+600x10}
    alert_rule_test:
      - eval_time: 10m
        alertname: EscrowdGrantsSlow
        exp_alerts: [{exp_labels: {severity: ticket}, exp_annotations: {summary: The p99 wait for a grant is 995ms, runbook: slow-or-failing-grants}}]

  - name: only a proxy that cannot sell raises alerts
    interval: 15s
    input_series:
      - {series: 'escrowd_proxy_ready{instance="a"}', values: 1x40}
      - {series: 'escrowd_proxy_results_total{instance="a", result="sold_out"}', values: 0+100x40}
      - {series: 'escrowd_proxy_ready{instance="b"}', values: 0x40}
      - {series: 'escrowd_proxy_results_total{instance="b", result="no_response"}', values: 0+100x40}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="b"}', value: 2}]

  - name: each failure raises its alert
    interval: 15s
    input_series:
      - {series: 'escrowd_shard_halted{instance="a", shard="fra/0"}', values: 1x80}
      - {series: 'escrowd_replica_stalled{instance="a", shard="fra/2"}', values: 1x80}
      - {series: 'escrowd_replica_role{instance="a", shard="fra/1", role="recovering"}', values: 1x80}
      - {series: 'escrowd_replica_problem{instance="a", shard="fra/1"}', values: 1x80}
      - {series: 'escrowd_shard_voters{instance="a", shard="fra/2"}', values: 2x80}
      - {series: 'escrowd_configured_replicas{instance="a"}', values: 3x80}
      - {series: 'up{job="escrowd", instance="b"}', values: 0x80}
      - {series: 'escrowd_links{instance="a", site="iad", state="unreachable"}', values: 3x80}
      - {series: 'escrowd_links{instance="a", site="sin", state="relayed"}', values: 3x80}
      - {series: 'escrowd_answers_total{instance="a", operation="grant", result="ok"}', values: 0+900x80}
      - {series: 'escrowd_answers_total{instance="a", operation="grant", result="home_unreachable"}', values: 0+100x80}
      - {series: 'escrowd_http_request_duration_seconds_bucket{route="/v1/grants", le="0.25"}', values: 0+900x80}
      - {series: 'escrowd_http_request_duration_seconds_bucket{route="/v1/grants", le="1"}', values: 0+1000x80}
      - {series: 'escrowd_http_request_duration_seconds_bucket{route="/v1/grants", le="+Inf"}', values: 0+1000x80}
      - {series: 'escrowd_elections_total{instance="a"}', values: 0+1x80}
      - {series: 'escrowd_certificate_expiry_timestamp_seconds{instance="a"}', values: 86400x80}
      - {series: 'escrowd_disk_available_bytes{instance="a"}', values: 10x80}
      - {series: 'escrowd_disk_size_bytes{instance="a"}', values: 100x80}
      - {series: 'escrowd_copy_lag_seconds{instance="a", shard="fra/2"}', values: 0+15x80}
      - {series: 'escrowd_diverged_copies{instance="a", shard="fra/2"}', values: 1x80}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 20m
        exp_samples: [{labels: "{}", value: 15}]

  - name: a stalled replica pages at the first scrape
    interval: 15s
    input_series:
      - {series: 'escrowd_replica_stalled{instance="a", shard="fra/0"}', values: 1x4}
    alert_rule_test:
      - eval_time: 0s
        alertname: EscrowdReplicaStalled
        exp_alerts:
          - exp_labels: {severity: page, instance: a, shard: fra/0}
            exp_annotations: {summary: "a leads fra/0 but commits nothing, or its disk hangs", runbook: shard-that-commits-nothing}
