# Example Prometheus rules. They assume that the scrape job is named keylane.
groups:
  - name: keylane
    rules:
      - alert: KeylaneNodeDown
        expr: up{job="keylane"} == 0
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          runbook: docs/operations/runbook.md#a-node-is-down
      - alert: KeylaneNoLeader
        expr: (max(keylane_coordinator_leader) or vector(0)) == 0
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "No coordinator leads, so no checkpoint completes"
          runbook: docs/operations/runbook.md#no-coordinator-leads
      - alert: KeylaneCoordinatorUnverified
        expr: keylane_coordinator_verified == 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} cannot vote"
          runbook: docs/operations/runbook.md#no-coordinator-leads
      - alert: KeylaneJobNotRunning
        expr: max by (job_name) (keylane_job_state{state=~"RUNNING|FINISHED|STOPPED"}) == 0
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.job_name }} produces no output"
          runbook: docs/operations/runbook.md#the-job-is-not-running
      - alert: KeylaneJobRestarting
        expr: max by (job_name) (delta(keylane_job_attempt[15m])) > 20
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.job_name }} restarts repeatedly"
          runbook: docs/operations/runbook.md#the-job-is-not-running
      - alert: KeylaneOutputDelayed
        expr: keylane_job_output_age_seconds > 10 unless on (job_name) keylane_job_state{state="STOPPED"} == 1
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: "The visible output of {{ $labels.job_name }} is {{ $value | humanizeDuration }} old"
          runbook: docs/operations/runbook.md#output-is-delayed
      - alert: KeylaneStateLost
        expr: keylane_job_findings{cause="STATE_LOST"} > 0
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: "No replica has some state of {{ $labels.job_name }}"
          runbook: docs/operations/runbook.md#state-is-lost
      - alert: KeylaneConnectorUnreachable
        expr: keylane_job_findings{cause="CONNECTOR_UNREACHABLE"} > 0
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.job_name }} cannot reach its source or sink"
          runbook: docs/operations/runbook.md#the-job-is-not-running
      - alert: KeylaneBackfillSuspended
        expr: keylane_job_findings{cause="BACKFILL_SUSPENDED"} > 0
        for: 30s
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.job_name }} has a backfill that waits at invalid input"
          runbook: docs/operations/runbook.md#the-job-is-not-running
      - alert: KeylanePartialFailure
        expr: keylane_job_findings{cause=~"LINK_DOWN|WORKER_EXCLUDED|WORKER_SLOW"} > 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.job_name }} has a node that is slow or cut off"
          runbook: docs/operations/runbook.md#a-node-is-down
      - alert: KeylaneCheckpointsSlow
        expr: keylane_job_checkpoint_duration_seconds > 1
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "Checkpoints of {{ $labels.job_name }} take over 1 s"
          runbook: docs/operations/runbook.md#the-job-is-slow
      - alert: KeylaneSourceLag
        expr: keylane_task_source_lag > 100000
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "Task {{ $labels.task }} on {{ $labels.instance }} is far behind its input"
          runbook: docs/operations/runbook.md#the-job-is-slow
      - alert: KeylaneSlowKey
        expr: keylane_job_slow_keys > 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "A key throttles {{ $labels.job_name }}"
          runbook: docs/operations/runbook.md#the-job-is-slow
      - alert: KeylaneWatermarkStuck
        # Before the first watermark, the gauge is NaN.
        expr: >-
          delta(keylane_job_watermark_seconds[10m]) == 0
          or ignoring (cause) keylane_job_findings{cause="WATERMARK_STUCK"} > 0
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "Timers of {{ $labels.job_name }} do not fire"
          runbook: docs/operations/runbook.md#the-watermark-is-stuck
      - alert: KeylaneWatermarkInFuture
        expr: keylane_job_findings{cause="WATERMARK_IN_FUTURE"} > 0
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "State of {{ $labels.job_name }} expires too early"
          runbook: docs/operations/runbook.md#a-wrong-watermark
      - alert: KeylaneUnderReplicated
        expr: keylane_job_under_replicated_shards > 0
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "Shards of {{ $labels.job_name }} lack a replica"
          runbook: docs/operations/runbook.md#shards-are-under-replicated
      - alert: KeylaneCorruption
        expr: increase(keylane_storage_corruptions_total[1h]) > 0
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} has found damaged data"
          runbook: docs/operations/runbook.md#shards-are-under-replicated
      - alert: KeylaneReplicasDiffer
        expr: increase(keylane_storage_scrub_divergences_total[1h]) > 0 or keylane_storage_scrub_unresolved_shards > 0
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} has found replicas with different entries"
          runbook: docs/operations/runbook.md#replicas-differ
