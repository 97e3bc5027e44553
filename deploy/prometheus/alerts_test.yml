# promtool test rules deploy/prometheus/alerts_test.yml
# Each alert must be quiet at 20 minutes, just short of its condition, and firing at 40.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'tenure_pod_groups{job="tenure", instance="a"}', values: 2x60}
      - {series: 'tenure_group_settled_epoch{job="tenure", instance="a", group="0"}', values: 1+300x60}
      - {series: 'tenure_group_settled_epoch{job="tenure", instance="a", group="7"}', values: 1+300x20 stale}
    alert_rule_test:
      - {eval_time: 20m, alertname: TenureGroupWithoutLeader}
      - eval_time: 40m
        alertname: TenureGroupWithoutLeader
        exp_alerts:
          - exp_labels: {severity: "critical", job: "tenure"}
            exp_annotations:
              summary: "1 groups of tenure have no leader."
              runbook: docs/runbook.md#tenuregroupwithoutleader

  - interval: 1m
    input_series:
      - {series: 'tenure_pod_epoch_seconds{job="tenure", instance="a"}', values: 0.2x60}
      - {series: 'tenure_group_lag_seconds{job="tenure", instance="a", group="7"}', values: 0.01x20 2+60x40}
    alert_rule_test:
      - {eval_time: 20m, alertname: TenureEpochsNotSettling}
      - eval_time: 40m
        alertname: TenureEpochsNotSettling
        exp_alerts:
          - exp_labels: {severity: "critical", job: "tenure", group: "7"}
            exp_annotations:
              summary: "Group 7 of tenure has stopped settling epochs."
              runbook: docs/runbook.md#tenureepochsnotsettling

  - interval: 1m
    input_series:
      - {series: 'tenure_group_needs_recovery{job="tenure", instance="a", group="7"}', values: 0x20 1x40}
    alert_rule_test:
      - {eval_time: 20m, alertname: TenureGroupNeedsRecovery}
      - eval_time: 40m
        alertname: TenureGroupNeedsRecovery
        exp_alerts:
          - exp_labels: {severity: "critical", job: "tenure", group: "7"}
            exp_annotations:
              summary: "Group 7 of tenure waits for an operator."
              runbook: docs/runbook.md#tenuregroupneedsrecovery

  - interval: 1m
    input_series:
      - {series: 'tenure_group_awaits_vouch{job="tenure", instance="a", group="7"}', values: 0x20 1x40}
    alert_rule_test:
      - {eval_time: 22m, alertname: TenureGroupAwaitsVouch}
      - eval_time: 40m
        alertname: TenureGroupAwaitsVouch
        exp_alerts:
          - exp_labels: {severity: "critical", job: "tenure", group: "7"}
            exp_annotations:
              summary: "Group 7 of tenure waits after a power cut."
              runbook: docs/runbook.md#tenuregroupawaitsvouch

  # The alarm outlives the leader that raised it.
  - interval: 1m
    input_series:
      - {series: 'tenure_group_resumed_on_trust{job="tenure", instance="a", group="7"}', values: 0x20 1 stale}
    alert_rule_test:
      - {eval_time: 20m, alertname: TenureResumedOnTrust}
      - eval_time: 40m
        alertname: TenureResumedOnTrust
        exp_alerts:
          - exp_labels: {severity: "warning", job: "tenure", group: "7"}
            exp_annotations:
              summary: "Group 7 of tenure resumed without a memory."
              runbook: docs/runbook.md#tenureresumedontrust

  - interval: 1m
    input_series:
      - {series: 'tenure_events_total{job="tenure", instance="a", event="history_lost"}', values: 0x20 1x40}
    alert_rule_test:
      - {eval_time: 20m, alertname: TenureHistoryLost}
      - eval_time: 40m
        alertname: TenureHistoryLost
        exp_alerts:
          - exp_labels: {severity: "critical", job: "tenure", instance: "a", event: "history_lost"}
            exp_annotations:
              summary: "a found epochs that no memory holds."
              runbook: docs/runbook.md#tenurehistorylost

  - interval: 1m
    input_series:
      - {series: 'tenure_pod_replicas{job="tenure", instance="a"}', values: 5x60}
      - {series: 'tenure_group_voting_memories{job="tenure", instance="a", group="7"}', values: 4x20 3x40}
    alert_rule_test:
      - {eval_time: 20m, alertname: TenureGroupCannotTakeAFault}
      - eval_time: 40m
        alertname: TenureGroupCannotTakeAFault
        exp_alerts:
          - exp_labels: {severity: "critical", job: "tenure", group: "7"}
            exp_annotations:
              summary: "Group 7 of tenure has no memory to spare."
              runbook: docs/runbook.md#tenuregroupcannottakeafault

  - interval: 1m
    input_series:
      - {series: 'tenure_pod_replicas{job="tenure", instance="a"}', values: 5x60}
      - {series: 'tenure_group_whole_memories{job="tenure", instance="a", group="7"}', values: 5x15 4x45}
    alert_rule_test:
      - {eval_time: 20m, alertname: TenureGroupDegraded}
      - eval_time: 40m
        alertname: TenureGroupDegraded
        exp_alerts:
          - exp_labels: {severity: "warning", job: "tenure", group: "7"}
            exp_annotations:
              summary: "Group 7 of tenure is short of whole memories."
              runbook: docs/runbook.md#tenuregroupdegraded

  - interval: 1m
    input_series:
      - {series: 'tenure_memory_disk_failing{job="tenure", instance="a"}', values: 0x20 1x40}
    alert_rule_test:
      - {eval_time: 20m, alertname: TenureDiskFailing}
      - eval_time: 40m
        alertname: TenureDiskFailing
        exp_alerts:
          - exp_labels: {severity: "warning", job: "tenure", instance: "a"}
            exp_annotations:
              summary: "The memory host of a cannot write to its disk."
              runbook: docs/runbook.md#tenurediskfailing

  - interval: 1m
    input_series:
      - {series: 'tenure_memory_archive_failing{job="tenure", instance="a"}', values: 0x20 1x40}
    alert_rule_test:
      - {eval_time: 20m, alertname: TenureArchiveFailing}
      - eval_time: 40m
        alertname: TenureArchiveFailing
        exp_alerts:
          - exp_labels: {severity: "warning", job: "tenure", instance: "a"}
            exp_annotations:
              summary: "The memory host of a cannot use its archive."
              runbook: docs/runbook.md#tenurearchivefailing

  - interval: 1m
    input_series:
      - {series: 'tenure_memory_sync_seconds{job="tenure", instance="a"}', values: 0.002x20 0.5x40}
    alert_rule_test:
      - {eval_time: 20m, alertname: TenureDiskSlow}
      - eval_time: 40m
        alertname: TenureDiskSlow
        exp_alerts:
          - exp_labels: {severity: "warning", job: "tenure", instance: "a"}
            exp_annotations:
              summary: "The disk of a is slow."
              runbook: docs/runbook.md#tenurediskslow

  - interval: 1m
    input_series:
      - {series: 'tenure_memory_disk_left_seconds{job="tenure", instance="a"}', values: 1296000x40 864000x40}
    alert_rule_test:
      - {eval_time: 40m, alertname: TenureDiskFilling}
      - eval_time: 80m
        alertname: TenureDiskFilling
        exp_alerts:
          - exp_labels: {severity: "warning", job: "tenure", instance: "a"}
            exp_annotations:
              summary: "History fills the disk of a in 10 days."
              runbook: docs/runbook.md#tenurediskfilling

  - interval: 1m
    input_series:
      - {series: 'up{job="tenure", instance="a"}', values: 1x17 0x43}
    alert_rule_test:
      - {eval_time: 20m, alertname: TenureProcessDown}
      - eval_time: 40m
        alertname: TenureProcessDown
        exp_alerts:
          - exp_labels: {severity: "warning", job: "tenure", instance: "a"}
            exp_annotations:
              summary: "The process of a is down or cut off."
              runbook: docs/runbook.md#tenureprocessdown

  - interval: 1m
    input_series:
      - {series: 'tenure_pod_epoch_seconds{job="tenure", instance="a"}', values: 0.2x60}
      - {series: 'tenure_group_settle_seconds{job="tenure", instance="a", group="7"}', values: 0.09x20 0.15x40}
    alert_rule_test:
      - {eval_time: 20m, alertname: TenureSettlingSlowly}
      - eval_time: 40m
        alertname: TenureSettlingSlowly
        exp_alerts:
          - exp_labels: {severity: "warning", job: "tenure"}
            exp_annotations:
              summary: "Epochs of tenure take over half their length to settle."
              runbook: docs/runbook.md#tenuresettlingslowly

  - interval: 1m
    input_series:
      - {series: 'tenure_pod_groups{job="tenure", instance="a"}', values: 2x60}
      - {series: 'tenure_events_total{job="tenure", instance="a", event="leading"}', values: 0x10 2x9 4+2x40}
    alert_rule_test:
      - {eval_time: 20m, alertname: TenureLeadersChurning}
      - eval_time: 40m
        alertname: TenureLeadersChurning
        exp_alerts:
          - exp_labels: {severity: "warning", job: "tenure"}
            exp_annotations:
              summary: "The groups of tenure keep changing leaders."
              runbook: docs/runbook.md#tenureleaderschurning

  - interval: 1m
    input_series:
      - {series: 'tenure_group_ahead_seconds{job="tenure", group="3"}', values: 0x20 3600x20}
      - {series: 'tenure_clock_skew_seconds{job="tenure", instance="a"}', values: 0.01x20 -7x20}
    alert_rule_test:
      - {eval_time: 20m, alertname: TenureLogAheadOfTime}
      - {eval_time: 20m, alertname: TenureClockWrong}
      - eval_time: 30m
        alertname: TenureLogAheadOfTime
        exp_alerts:
          - exp_labels: {severity: "critical", job: "tenure"}
            exp_annotations:
              summary: "tenure has settled epochs that are 3600 s away."
              runbook: docs/runbook.md#tenurelogaheadoftime
      - eval_time: 30m
        alertname: TenureClockWrong
        exp_alerts:
          - exp_labels: {severity: "critical", job: "tenure", instance: "a"}
            exp_annotations:
              summary: "The clock of a is wrong by 7 s."
              runbook: docs/runbook.md#tenureclockwrong

  - interval: 1m
    input_series:
      - {series: 'tenure_calls_total{job="tenure", instance="a", code="RESOURCE_EXHAUSTED"}', values: 0x20 0+600x40}
    alert_rule_test:
      - {eval_time: 20m, alertname: TenureOverloaded}
      - eval_time: 40m
        alertname: TenureOverloaded
        exp_alerts:
          - exp_labels: {severity: "warning", job: "tenure", instance: "a"}
            exp_annotations:
              summary: "a is turning calls away."
              runbook: docs/runbook.md#tenureoverloaded

  - interval: 1m
    input_series:
      - {series: 'tenure_calls_total{job="tenure", instance="a", code="UNAUTHENTICATED"}', values: 0+1x20 20+60x40}
    alert_rule_test:
      - {eval_time: 20m, alertname: TenureStrangers}
      - eval_time: 40m
        alertname: TenureStrangers
        exp_alerts:
          - exp_labels: {severity: "warning", job: "tenure", instance: "a"}
            exp_annotations:
              summary: "Something without the pod's secrets keeps calling a."
              runbook: docs/runbook.md#tenurestrangers

  - interval: 1m
    input_series:
      - {series: 'tenure_pod_groups{job="tenure", instance="a"}', values: 2x60}
      - {series: 'tenure_map_log_has_quorum{job="tenure", instance="a"}', values: 1x20 0x20 1x5 stale}
    alert_rule_test:
      - {eval_time: 20m, alertname: TenurePodMapUnavailable}
      - eval_time: 40m
        alertname: TenurePodMapUnavailable
        exp_alerts: &map_unavailable
          - exp_labels: {severity: "critical", job: "tenure"}
            exp_annotations:
              summary: "tenure cannot be changed: the pod map's log has no quorum."
              runbook: docs/runbook.md#tenurepodmapunavailable
      # Nobody reports on it.
      - {eval_time: 60m, alertname: TenurePodMapUnavailable, exp_alerts: *map_unavailable}

  - interval: 1m
    input_series:
      - {series: 'tenure_pod_replicas{job="tenure", instance="a"}', values: 5x60}
      - {series: 'tenure_map_log_voting_memories{job="tenure", instance="a"}', values: 5x20 4x40}
    alert_rule_test:
      - {eval_time: 20m, alertname: TenurePodMapDegraded}
      - eval_time: 40m
        alertname: TenurePodMapDegraded
        exp_alerts:
          - exp_labels: {severity: "warning", job: "tenure"}
            exp_annotations:
              summary: "The pod map's log of tenure is short of memories."
              runbook: docs/runbook.md#tenurepodmapdegraded

  - interval: 1m
    input_series:
      - {series: 'tenure_process_dir_failing{job="tenure", instance="a"}', values: 0 1 1 0x10 1x10}
    alert_rule_test:
      - {eval_time: 8m, alertname: TenureProcessDirFailing}
      - eval_time: 22m
        alertname: TenureProcessDirFailing
        exp_alerts:
          - exp_labels: {severity: "warning", job: "tenure", instance: "a"}
            exp_annotations:
              summary: "a cannot write the folder that holds its pod map and watermarks."
              runbook: docs/runbook.md#tenureprocessdirfailing

  - interval: 1m
    input_series:
      - {series: 'tenure_reload_failed{job="tenure", instance="a"}', values: 0 1 1 0x10 1x10}
    alert_rule_test:
      - {eval_time: 8m, alertname: TenureReloadFailed}
      - eval_time: 22m
        alertname: TenureReloadFailed
        exp_alerts:
          - exp_labels: {severity: "warning", job: "tenure", instance: "a"}
            exp_annotations:
              summary: "a found an unsound file at its last reload."
              runbook: docs/runbook.md#tenurereloadfailed

  - interval: 1m
    input_series:
      - {series: 'up{job="tenure", instance="a"}', values: 0x60}
      - {series: 'up{job="tenure", instance="b"}', values: 1x20 0x40}
    alert_rule_test:
      - {eval_time: 20m, alertname: TenurePodDown}
      - eval_time: 40m
        alertname: TenurePodDown
        exp_alerts:
          - exp_labels: {severity: "critical", job: "tenure"}
            exp_annotations:
              summary: "No process of tenure answers."
              runbook: docs/runbook.md#tenurepoddown

  - interval: 1m
    input_series:
      - {series: 'tenure_pod_groups{job="tenure", instance="a"}', values: 2x20 stale}
    alert_rule_test:
      - {eval_time: 20m, alertname: TenurePodDown}
      - eval_time: 40m
        alertname: TenurePodDown
        exp_alerts:
          - exp_labels: {severity: "critical", job: "tenure"}
            exp_annotations:
              summary: "No process of tenure answers."
              runbook: docs/runbook.md#tenurepoddown

  - interval: 1m
    input_series:
      - {series: 'tenure_group_shards_without_primary{job="tenure", instance="a", group="0"}', values: 0x20 30x40}
      - {series: 'tenure_group_shards_without_primary{job="tenure", instance="b", group="7"}', values: 0x20 12x40}
    alert_rule_test:
      - {eval_time: 20m, alertname: TenureShardsWithoutPrimary}
      - eval_time: 40m
        alertname: TenureShardsWithoutPrimary
        exp_alerts:
          - exp_labels: {severity: "critical", job: "tenure"}
            exp_annotations:
              summary: "42 shards of tenure have no primary."
              runbook: docs/runbook.md#tenureshardswithoutprimary

  # A slow takeover and a resignation that finds a taker pass. One shard then goes round for good.
  - interval: 1m
    input_series:
      - {series: 'tenure_shards_not_taken_over{job="tenure", instance="a"}', values: 0 900 0x8 3x20}
      - {series: 'tenure_shards_resigned{job="tenure", instance="a"}', values: 0 900 0x7 1 0 1 0 1 0}
      - {series: 'tenure_shards_resigned{job="tenure", instance="b"}', values: 0x10 1 0 1 0 1}
    alert_rule_test:
      - {eval_time: 3m, alertname: TenureShardsNotTakenOver}
      - {eval_time: 3m, alertname: TenureShardsResigned}
      - eval_time: 15m
        alertname: TenureShardsNotTakenOver
        exp_alerts:
          - exp_labels: {severity: "critical", job: "tenure", instance: "a"}
            exp_annotations:
              summary: "The storage daemon of a has not taken over 3 of its shards."
              runbook: docs/runbook.md#tenureshardsnottakenover
      - eval_time: 15m
        alertname: TenureShardsResigned
        exp_alerts:
          - exp_labels: {severity: "critical", job: "tenure"}
            exp_annotations:
              summary: "Shards of tenure are resigned, and no other copy can serve them."
              runbook: docs/runbook.md#tenureshardsresigned

  - interval: 1m
    input_series:
      - {series: 'tenure_group_short_sets{job="tenure", instance="a", group="0"}', values: 30x60}
      - {series: 'tenure_group_unplanned_short_sets{job="tenure", instance="a", group="0"}', values: 0x30 30x30}
      - {series: 'tenure_group_sets_with_one_copy{job="tenure", instance="a", group="0"}', values: 0x20 2x40}
      - {series: 'tenure_pod_kept_memories{job="tenure", instance="a"}', values: 1x60}
    alert_rule_test:
      - {eval_time: 30m, alertname: TenureSetsShort}
      - eval_time: 50m
        alertname: TenureSetsShort
        exp_alerts:
          - exp_labels: {severity: "warning", job: "tenure"}
            exp_annotations:
              summary: "30 shards of tenure lack a copy in sync."
              runbook: docs/runbook.md#tenuresetsshort
      - {eval_time: 20m, alertname: TenureLastCopy}
      - eval_time: 30m
        alertname: TenureLastCopy
        exp_alerts:
          - exp_labels: {severity: "critical", job: "tenure"}
            exp_annotations:
              summary: "2 shards of tenure are down to one copy in sync."
              runbook: docs/runbook.md#tenurelastcopy

  - interval: 1m
    input_series:
      - {series: 'tenure_memory_up{job="tenure", instance="a"}', values: 1x20 0x40}
    alert_rule_test:
      - {eval_time: 20m, alertname: TenureMemoryDown}
      - eval_time: 40m
        alertname: TenureMemoryDown
        exp_alerts:
          - exp_labels: {severity: "warning", job: "tenure", instance: "a"}
            exp_annotations:
              summary: "The memory host of a is down."
              runbook: docs/runbook.md#tenurememorydown

  - interval: 1m
    input_series:
      - {series: 'tenure_verdicts_undone_total{job="tenure", instance="a"}', values: 0x10 1x10 2+1x40}
    alert_rule_test:
      - {eval_time: 20m, alertname: TenureNeedlessFailovers}
      - eval_time: 40m
        alertname: TenureNeedlessFailovers
        exp_alerts:
          - exp_labels: {severity: "warning", job: "tenure"}
            exp_annotations:
              summary: "Servers of tenure keep losing their shards while they are alive."
              runbook: docs/runbook.md#tenureneedlessfailovers

  - interval: 1m
    input_series:
      - {series: 'tenure_start_timestamp_seconds{job="tenure", instance="a", program="process"}', values: 1x10 2x10 3+1x40}
    alert_rule_test:
      - {eval_time: 20m, alertname: TenureServerKeepsFailing}
      - eval_time: 40m
        alertname: TenureServerKeepsFailing
        exp_alerts:
          - exp_labels: {severity: "warning", job: "tenure", instance: "a", program: "process"}
            exp_annotations:
              summary: "The process of a keeps restarting."
              runbook: docs/runbook.md#tenureserverkeepsfailing

  - interval: 1m
    input_series:
      - {series: 'tenure_verdicts_total{job="tenure", instance="a", reason="daemon_late"}', values: 0x10 1x10 2x40}
      - {series: 'tenure_verdicts_total{job="tenure", instance="a", reason="daemon_restarted"}', values: 0x15 2x15 3x30}
      - {series: 'tenure_verdicts_total{job="tenure", instance="a", reason="silent"}', values: 0+1x60}
    alert_rule_test:
      - {eval_time: 20m, alertname: TenureDaemonKeepsFailing}
      - eval_time: 40m
        alertname: TenureDaemonKeepsFailing
        exp_alerts:
          - exp_labels: {severity: "warning", job: "tenure", instance: "a"}
            exp_annotations:
              summary: "The storage daemon of a keeps hanging or restarting."
              runbook: docs/runbook.md#tenuredaemonkeepsfailing

  - interval: 1m
    input_series:
      - {series: 'tenure_certificate_expiry_timestamp_seconds{job="tenure", instance="a"}', values: 2593800x60}
    alert_rule_test:
      - {eval_time: 20m, alertname: TenureCertificateExpiring}
      - eval_time: 40m
        alertname: TenureCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: "warning", job: "tenure", instance: "a"}
            exp_annotations:
              summary: "A certificate of a ends within 30 days."
              runbook: docs/runbook.md#tenurecertificateexpiring

  - interval: 1m
    input_series:
      - {series: 'tenure_daemon_up{job="tenure", instance="a"}', values: 1x20 0x40}
    alert_rule_test:
      - {eval_time: 22m, alertname: TenureDaemonDown}
      - eval_time: 40m
        alertname: TenureDaemonDown
        exp_alerts:
          - exp_labels: {severity: "warning", job: "tenure", instance: "a"}
            exp_annotations:
              summary: "The storage daemon of a does not call."
              runbook: docs/runbook.md#tenuredaemondown
