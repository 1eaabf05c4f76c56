# Each series is healthy for 30 minutes and then faulty. Run: promtool test rules alerts-test.yml
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="keylane",instance="a"}', values: 1x30 0x30}
      - {series: 'keylane_coordinator_leader{instance="a"}', values: 1x30 0x30}
      - {series: 'keylane_coordinator_verified{instance="a"}', values: 1x30 0x30}
      - {series: 'keylane_job_state{job_name="fraud",state="RUNNING"}', values: 1x30 0x30}
      - {series: 'keylane_job_state{job_name="fraud",state="FAILED"}', values: 0x30 1x30}
      - {series: 'keylane_job_attempt{job_name="fraud"}', values: 1x30 2+3x30}
      - {series: 'keylane_job_output_age_seconds{job_name="fraud"}', values: 0.1x30 60+60x30}
      - {series: 'keylane_job_findings{job_name="fraud",cause="STATE_LOST"}', values: 0x30 1x30}
      - {series: 'keylane_job_findings{job_name="fraud",cause="CONNECTOR_UNREACHABLE"}', values: 0x30 1x30}
      - {series: 'keylane_job_findings{job_name="fraud",cause="LINK_DOWN"}', values: 0x30 1x30}
      - {series: 'keylane_job_findings{job_name="fraud",cause="BACKFILL_SUSPENDED"}', values: 0x30 1x30}
      - {series: 'keylane_job_checkpoint_duration_seconds{job_name="fraud"}', values: 0.1x30 3x30}
      - {series: 'keylane_job_slow_keys{job_name="fraud"}', values: 0x30 1x30}
      - {series: 'keylane_job_watermark_seconds{job_name="fraud"}', values: 0+60x30 1800x30}
      - {series: 'keylane_job_under_replicated_shards{job_name="fraud"}', values: 0x30 7x30}
      - {series: 'keylane_storage_scrub_divergences_total{instance="a"}', values: 0x30 1x30}
      - {series: 'keylane_storage_corruptions_total{instance="a"}', values: 0x30 1x30}
      - {series: 'keylane_task_source_lag{instance="a",task="0"}', values: 500x30 200000x30}
    promql_expr_test:
      - expr: ALERTS
        eval_time: 30m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 60m
        exp_samples:
          - {labels: '{alertname="KeylaneNodeDown"}', value: 1}
          - {labels: '{alertname="KeylaneNoLeader"}', value: 1}
          - {labels: '{alertname="KeylaneCoordinatorUnverified"}', value: 1}
          - {labels: '{alertname="KeylaneJobNotRunning"}', value: 1}
          - {labels: '{alertname="KeylaneJobRestarting"}', value: 1}
          - {labels: '{alertname="KeylaneOutputDelayed"}', value: 1}
          - {labels: '{alertname="KeylaneCheckpointsSlow"}', value: 1}
          - {labels: '{alertname="KeylaneStateLost"}', value: 1}
          - {labels: '{alertname="KeylaneConnectorUnreachable"}', value: 1}
          - {labels: '{alertname="KeylanePartialFailure"}', value: 1}
          - {labels: '{alertname="KeylaneBackfillSuspended"}', value: 1}
          - {labels: '{alertname="KeylaneSlowKey"}', value: 1}
          - {labels: '{alertname="KeylaneWatermarkStuck"}', value: 1}
          - {labels: '{alertname="KeylaneUnderReplicated"}', value: 1}
          - {labels: '{alertname="KeylaneCorruption"}', value: 1}
          - {labels: '{alertname="KeylaneReplicasDiffer"}', value: 1}
          - {labels: '{alertname="KeylaneSourceLag"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'keylane_job_watermark_seconds{job_name="new"}', values: NaN+0x30}
      - {series: 'keylane_job_findings{job_name="new",cause="WATERMARK_STUCK"}', values: 1x30}
      - {series: 'keylane_job_findings{job_name="early",cause="WATERMARK_IN_FUTURE"}', values: 1x30}
    promql_expr_test:
      - expr: count by (alertname, job_name) (ALERTS{alertstate="firing",alertname=~"KeylaneWatermark.*"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="KeylaneWatermarkStuck",job_name="new"}', value: 1}
          - {labels: '{alertname="KeylaneWatermarkInFuture",job_name="early"}', value: 1}
