# Scrape every server's /metrics, with one job for each pod and a name that starts with "tenure".
groups:
  - name: tenure
    rules:
      - alert: TenurePodDown
        expr: |
          max by (job) (up{job=~"tenure.*"}) == 0
            or max by (job) (max_over_time(tenure_pod_groups[1h])) unless max by (job) (tenure_pod_groups)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No process of {{ $labels.job }} answers."
          runbook: docs/runbook.md#tenurepoddown

      - alert: TenureGroupWithoutLeader
        expr: |
          max by (job) (tenure_pod_groups)
            - (count by (job) (max by (job, group) (tenure_group_settled_epoch))
               or 0 * max by (job) (tenure_pod_groups)) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} groups of {{ $labels.job }} have no leader."
          runbook: docs/runbook.md#tenuregroupwithoutleader

      - alert: TenureEpochsNotSettling
        expr: |
          min by (job, group) (tenure_group_lag_seconds)
            > on (job) group_left 5 * max by (job) (tenure_pod_epoch_seconds)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Group {{ $labels.group }} of {{ $labels.job }} has stopped settling epochs."
          runbook: docs/runbook.md#tenureepochsnotsettling

      - alert: TenureShardsWithoutPrimary
        expr: |
          sum by (job) (max by (job, group) (tenure_group_shards_without_primary)) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards of {{ $labels.job }} have no primary."
          runbook: docs/runbook.md#tenureshardswithoutprimary

      - alert: TenureShardsNotTakenOver
        expr: tenure_shards_not_taken_over > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The storage daemon of {{ $labels.instance }} has not taken over {{ $value }} of its shards."
          runbook: docs/runbook.md#tenureshardsnottakenover

      # A shard that every member resigns goes from one to the next, so this is of the whole pod.
      - alert: TenureShardsResigned
        expr: sum by (job) (max_over_time(tenure_shards_resigned[1m])) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Shards of {{ $labels.job }} are resigned, and no other copy can serve them."
          runbook: docs/runbook.md#tenureshardsresigned

      - alert: TenureSetsShort
        expr: sum by (job) (max by (job, group) (tenure_group_unplanned_short_sets)) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards of {{ $labels.job }} lack a copy in sync."
          runbook: docs/runbook.md#tenuresetsshort

      - alert: TenureLastCopy
        expr: |
          sum by (job) (max by (job, group) (tenure_group_sets_with_one_copy)) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards of {{ $labels.job }} are down to one copy in sync."
          runbook: docs/runbook.md#tenurelastcopy

      - alert: TenureGroupNeedsRecovery
        expr: max by (job, group) (tenure_group_needs_recovery) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Group {{ $labels.group }} of {{ $labels.job }} waits for an operator."
          runbook: docs/runbook.md#tenuregroupneedsrecovery

      - alert: TenureGroupAwaitsVouch
        expr: max by (job, group) (tenure_group_awaits_vouch) == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Group {{ $labels.group }} of {{ $labels.job }} waits after a power cut."
          runbook: docs/runbook.md#tenuregroupawaitsvouch

      - alert: TenureResumedOnTrust
        expr: max by (job, group) (max_over_time(tenure_group_resumed_on_trust[1h])) == 1
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} of {{ $labels.job }} resumed without a memory."
          runbook: docs/runbook.md#tenureresumedontrust

      - alert: TenureLogAheadOfTime
        expr: max by (job) (tenure_group_ahead_seconds) > 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.job }} has settled epochs that are {{ $value }} s away."
          runbook: docs/runbook.md#tenurelogaheadoftime

      - alert: TenureClockWrong
        expr: max by (job, instance) (abs(tenure_clock_skew_seconds)) > 0.25
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The clock of {{ $labels.instance }} is wrong by {{ $value }} s."
          runbook: docs/runbook.md#tenureclockwrong

      # A process may find a loss as it starts, so that no scrape sees its count rise.
      - alert: TenureHistoryLost
        expr: |
          increase(tenure_events_total{event="history_lost"}[1h]) > 0
            or (tenure_events_total{event="history_lost"} > 0 unless tenure_events_total offset 1h)
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} found epochs that no memory holds."
          runbook: docs/runbook.md#tenurehistorylost

      - alert: TenureGroupCannotTakeAFault
        expr: |
          max by (job, group) (tenure_group_voting_memories)
            <= on (job) group_left () (max by (job) (tenure_pod_replicas) + 1) / 2
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Group {{ $labels.group }} of {{ $labels.job }} has no memory to spare."
          runbook: docs/runbook.md#tenuregroupcannottakeafault

      - alert: TenureGroupDegraded
        expr: |
          max by (job, group) (tenure_group_whole_memories)
            < on (job) group_left max by (job) (tenure_pod_replicas)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} of {{ $labels.job }} is short of whole memories."
          runbook: docs/runbook.md#tenuregroupdegraded

      - alert: TenurePodMapUnavailable
        expr: |
          (max by (job) (tenure_map_log_has_quorum) or 0 * max by (job) (tenure_pod_groups)) == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.job }} cannot be changed: the pod map's log has no quorum."
          runbook: docs/runbook.md#tenurepodmapunavailable

      - alert: TenurePodMapDegraded
        expr: |
          max by (job) (tenure_map_log_voting_memories) < max by (job) (tenure_pod_replicas)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The pod map's log of {{ $labels.job }} is short of memories."
          runbook: docs/runbook.md#tenurepodmapdegraded

      - alert: TenureMemoryDown
        expr: tenure_memory_up == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The memory host of {{ $labels.instance }} is down."
          runbook: docs/runbook.md#tenurememorydown

      - alert: TenureDiskFailing
        expr: tenure_memory_disk_failing == 1
        labels: {severity: warning}
        annotations:
          summary: "The memory host of {{ $labels.instance }} cannot write to its disk."
          runbook: docs/runbook.md#tenurediskfailing

      - alert: TenureDiskFilling
        expr: tenure_memory_disk_left_seconds / 86400 < 14
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: 'History fills the disk of {{ $labels.instance }} in {{ printf "%.0f" $value }} days.'
          runbook: docs/runbook.md#tenurediskfilling

      - alert: TenureProcessDirFailing
        expr: tenure_process_dir_failing == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot write the folder that holds its pod map and watermarks."
          runbook: docs/runbook.md#tenureprocessdirfailing

      - alert: TenureArchiveFailing
        expr: tenure_memory_archive_failing == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The memory host of {{ $labels.instance }} cannot use its archive."
          runbook: docs/runbook.md#tenurearchivefailing

      - alert: TenureDiskSlow
        expr: tenure_memory_sync_seconds >= 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is slow."
          runbook: docs/runbook.md#tenurediskslow

      - alert: TenureProcessDown
        expr: up{job=~"tenure.*"} == 0 or tenure_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The process of {{ $labels.instance }} is down or cut off."
          runbook: docs/runbook.md#tenureprocessdown

      - alert: TenureDaemonDown
        expr: tenure_daemon_up == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The storage daemon of {{ $labels.instance }} does not call."
          runbook: docs/runbook.md#tenuredaemondown

      - alert: TenureSettlingSlowly
        expr: |
          max by (job) (tenure_group_settle_seconds) > max by (job) (tenure_pod_epoch_seconds) / 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Epochs of {{ $labels.job }} take over half their length to settle."
          runbook: docs/runbook.md#tenuresettlingslowly

      - alert: TenureLeadersChurning
        expr: |
          sum by (job) (increase(tenure_events_total{event="leading"}[10m]))
            > 3 * max by (job) (tenure_pod_groups)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The groups of {{ $labels.job }} keep changing leaders."
          runbook: docs/runbook.md#tenureleaderschurning

      - alert: TenureNeedlessFailovers
        expr: max by (job) (increase(tenure_verdicts_undone_total[1h])) > 3
        labels: {severity: warning}
        annotations:
          summary: "Servers of {{ $labels.job }} keep losing their shards while they are alive."
          runbook: docs/runbook.md#tenureneedlessfailovers

      - alert: TenureServerKeepsFailing
        expr: changes(tenure_start_timestamp_seconds[30m]) > 3
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.program }} of {{ $labels.instance }} keeps restarting."
          runbook: docs/runbook.md#tenureserverkeepsfailing

      - alert: TenureDaemonKeepsFailing
        expr: |
          sum by (job, instance) (increase(tenure_verdicts_total{reason=~"daemon_.*"}[30m])) >= 4
        labels: {severity: warning}
        annotations:
          summary: "The storage daemon of {{ $labels.instance }} keeps hanging or restarting."
          runbook: docs/runbook.md#tenuredaemonkeepsfailing

      - alert: TenureOverloaded
        expr: |
          sum by (job, instance) (rate(tenure_calls_total{code="RESOURCE_EXHAUSTED"}[5m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is turning calls away."
          runbook: docs/runbook.md#tenureoverloaded

      - alert: TenureStrangers
        expr: |
          sum by (job, instance) (rate(tenure_fabric_strangers_refused_total[5m])) > 0.1
            or sum by (job, instance) (rate(tenure_calls_total{code="UNAUTHENTICATED"}[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Something without the pod's secrets keeps calling {{ $labels.instance }}."
          runbook: docs/runbook.md#tenurestrangers

      - alert: TenureCertificateExpiring
        expr: (tenure_certificate_expiry_timestamp_seconds - time()) / 86400 < 30
        labels: {severity: warning}
        annotations:
          summary: "A certificate of {{ $labels.instance }} ends within 30 days."
          runbook: docs/runbook.md#tenurecertificateexpiring

      - alert: TenureReloadFailed
        expr: tenure_reload_failed == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found an unsound file at its last reload."
          runbook: docs/runbook.md#tenurereloadfailed
