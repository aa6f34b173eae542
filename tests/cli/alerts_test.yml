# Input of `promtool test rules`. Each alert of deploy/prometheus/alerts.yml is checked both while it
# is silent and while it fires.
rule_files: [../../deploy/prometheus/alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - series: 'epochstore_container_last_abort_age_seconds{container="ocean"}'
        values: Inf Inf 20+60x40
    alert_rule_test:
      - {eval_time: 1m, alertname: EpochStoreEpochAborted, exp_alerts: []}
      - {eval_time: 32m, alertname: EpochStoreEpochAborted, exp_alerts: []}
      - eval_time: 2m
        alertname: EpochStoreEpochAborted
        exp_alerts:
          - exp_labels: {severity: warning, container: ocean}
            exp_annotations:
              summary: An epoch of ocean was aborted within the last 30 minutes.
              runbook: docs/guides/runbook/epochs.md#aborted-epoch
  - interval: 1m
    input_series:
      - series: 'up{job="epochstore"}'
        values: 1 0x5
    alert_rule_test:
      - {eval_time: 2m, alertname: EpochStoreExporterDown, exp_alerts: []}
      - eval_time: 3m
        alertname: EpochStoreExporterDown
        exp_alerts:
          - exp_labels: {severity: warning, job: epochstore}
            exp_annotations:
              summary: The exporter does not answer, so no other EpochStore alert can fire.
  - interval: 1m
    input_series:
      - series: 'epochstore_cluster_problems{instance="a",kind="no_space"}'
        values: 1x5
      - series: 'epochstore_cluster_problems{instance="a",kind="node_down"}'
        values: 1x5
      - series: 'epochstore_cluster_problem_info{instance="a",kind="no_space",cause="full",remedy="delete"}'
        values: 1x5
    alert_rule_test:
      - {eval_time: 1m, alertname: EpochStoreProblem, exp_alerts: []}
      - eval_time: 2m
        alertname: EpochStoreProblem
        exp_alerts:
          - exp_labels: {severity: critical, instance: a, kind: no_space}
            exp_annotations:
              summary: "full. Remedy: delete."
              runbook: docs/guides/runbook.md
  - interval: 1m
    input_series:
      - series: 'epochstore_cluster_has_leader'
        values: 1 0x5
    alert_rule_test:
      - {eval_time: 1m, alertname: EpochStoreNoLeader, exp_alerts: []}
      - eval_time: 2m
        alertname: EpochStoreNoLeader
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: No coordinator leads, so no epoch can commit.
              runbook: docs/guides/runbook/coordinators.md#lost-coordinator
  - interval: 1m
    input_series:
      - series: 'epochstore_node_up{node="coordinator-0",rack="r1"}'
        values: 1 0x5
    alert_rule_test:
      - {eval_time: 2m, alertname: EpochStoreCoordinatorDown, exp_alerts: []}
      - eval_time: 3m
        alertname: EpochStoreCoordinatorDown
        exp_alerts:
          - exp_labels: {severity: warning, node: coordinator-0, rack: r1}
            exp_annotations:
              summary: coordinator-0 is down.
              runbook: docs/guides/runbook/coordinators.md#lost-coordinator
  # Only one of the servers in the coordinator's rack is down too.
  - interval: 1m
    input_series:
      - series: 'epochstore_node_up{node="coordinator-0",rack="r1"}'
        values: 1 0x5
      - series: 'epochstore_node_up{node="server-0",rack="r1"}'
        values: 0x6
      - series: 'epochstore_node_up{node="server-1",rack="r1"}'
        values: 1x6
    alert_rule_test:
      - eval_time: 3m
        alertname: EpochStoreCoordinatorDown
        exp_alerts:
          - exp_labels: {severity: warning, node: coordinator-0, rack: r1}
            exp_annotations:
              summary: coordinator-0 is down.
              runbook: docs/guides/runbook/coordinators.md#lost-coordinator
  # A rack with a coordinator fails, and is rebuilt after 40 minutes.
  - interval: 1m
    input_series:
      - series: 'epochstore_node_up{node="coordinator-0",rack="r1"}'
        values: 1 0x110
      - series: 'epochstore_node_up{node="server-0",rack="r1"}'
        values: 1 0x110
      - series: 'epochstore_node_up{node="server-1",rack="r1"}'
        values: 1 0x110
      - series: 'epochstore_node_groups{node="server-0",rack="r1"}'
        values: 30x40 0x70
      - series: 'epochstore_node_groups{node="server-1",rack="r1"}'
        values: 30x40 0x70
      - series: 'epochstore_cluster_degraded_groups'
        values: 0 4x40
    alert_rule_test:
      - {eval_time: 2m, alertname: EpochStoreServerDown, exp_alerts: []}
      - eval_time: 3m
        alertname: EpochStoreServerDown
        exp_alerts:
          - exp_labels: {severity: warning, rack: r1}
            exp_annotations:
              summary: 2 servers of r1 are down.
              runbook: docs/guides/runbook/servers.md#lost-server
      - {eval_time: 35m, alertname: EpochStoreCoordinatorDown, exp_alerts: []}
      - {eval_time: 35m, alertname: EpochStoreGroupsDegraded, exp_alerts: []}
      - {eval_time: 50m, alertname: EpochStoreServerDown, exp_alerts: []}
      - {eval_time: 50m, alertname: EpochStoreServersAwaitRepair, exp_alerts: []}
      - eval_time: 50m
        alertname: EpochStoreCoordinatorDown
        exp_alerts:
          - exp_labels: {severity: warning, node: coordinator-0, rack: r1}
            exp_annotations:
              summary: coordinator-0 is down.
              runbook: docs/guides/runbook/coordinators.md#lost-coordinator
      - eval_time: 105m
        alertname: EpochStoreServersAwaitRepair
        exp_alerts:
          - exp_labels: {severity: info}
            exp_annotations:
              summary: 2 servers are down, and their replicas have been rebuilt.
              runbook: docs/guides/runbook/servers.md#lost-server
  # A server answers, but its drive has failed, and its replicas are rebuilt.
  - interval: 1m
    input_series:
      - series: 'epochstore_node_up{node="server-0",rack="r1"}'
        values: 1x70
      - series: 'epochstore_node_disk_failed{node="server-0",rack="r1"}'
        values: 1x70
      - series: 'epochstore_node_groups{node="server-0",rack="r1"}'
        values: 0x70
    alert_rule_test:
      - eval_time: 65m
        alertname: EpochStoreServersAwaitRepair
        exp_alerts:
          - exp_labels: {severity: info}
            exp_annotations:
              summary: 1 servers are down, and their replicas have been rebuilt.
              runbook: docs/guides/runbook/servers.md#lost-server
  # A rack stays down after a maintenance of 35 minutes.
  - interval: 1m
    input_series:
      - series: 'epochstore_node_up{node="coordinator-0",rack="r1"}'
        values: 1 0x40
      - series: 'epochstore_node_up{node="server-0",rack="r1"}'
        values: 1 0x40
      - series: 'epochstore_node_in_maintenance{node="coordinator-0",rack="r1"}'
        values: 1x35 0x5
      - series: 'epochstore_node_in_maintenance{node="server-0",rack="r1"}'
        values: 1x35 0x5
      - series: 'epochstore_node_groups{node="server-0",rack="r1"}'
        values: 30x40
      - series: 'epochstore_cluster_degraded_groups'
        values: 0 4x40
    alert_rule_test:
      - {eval_time: 35m, alertname: EpochStoreServerDown, exp_alerts: []}
      - {eval_time: 35m, alertname: EpochStoreCoordinatorDown, exp_alerts: []}
      - {eval_time: 35m, alertname: EpochStoreGroupsDegraded, exp_alerts: []}
      - eval_time: 39m
        alertname: EpochStoreServerDown
        exp_alerts:
          - exp_labels: {severity: warning, rack: r1}
            exp_annotations:
              summary: 1 servers of r1 are down.
              runbook: docs/guides/runbook/servers.md#lost-server
  - interval: 1m
    input_series:
      - series: 'epochstore_node_ready{node="server-0",rack="r1"}'
        values: 1 0x9
    alert_rule_test:
      - {eval_time: 5m, alertname: EpochStoreNodeNotReady, exp_alerts: []}
      - eval_time: 6m
        alertname: EpochStoreNodeNotReady
        exp_alerts:
          - exp_labels: {severity: warning, rack: r1}
            exp_annotations:
              summary: 1 nodes of r1 run but have not finished recovery.
              runbook: docs/guides/runbook/coordinators.md#lost-coordinator
  - interval: 1m
    input_series:
      - series: 'epochstore_cluster_unavailable_groups'
        values: 0 4x5
    alert_rule_test:
      - {eval_time: 1m, alertname: EpochStoreGroupsUnavailable, exp_alerts: []}
      - eval_time: 2m
        alertname: EpochStoreGroupsUnavailable
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: 4 groups have no complete replica up.
              runbook: docs/guides/runbook/servers.md#lost-server
  - interval: 1m
    input_series:
      - series: 'epochstore_cluster_degraded_groups'
        values: 0 4x40
    alert_rule_test:
      - {eval_time: 30m, alertname: EpochStoreGroupsDegraded, exp_alerts: []}
      - eval_time: 31m
        alertname: EpochStoreGroupsDegraded
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: 4 groups have fewer than three complete replicas.
              runbook: docs/guides/runbook/servers.md#lost-server
  - interval: 1m
    input_series:
      - series: 'epochstore_container_oldest_open_epoch_age_seconds{container="ocean"}'
        values: 0+60x9
    alert_rule_test:
      - {eval_time: 6m, alertname: EpochStoreEpochStalled, exp_alerts: []}
      - eval_time: 7m
        alertname: EpochStoreEpochStalled
        exp_alerts:
          - exp_labels: {severity: warning, container: ocean}
            exp_annotations:
              summary: An epoch of ocean has been open for more than 5 minutes.
              runbook: docs/guides/runbook/epochs.md#stalled-epoch
  - interval: 1m
    input_series:
      - series: 'epochstore_container_committed_epoch_age_seconds{container="ocean"}'
        values: 2700 2760 2820 86400
    alert_rule_test:
      - {eval_time: 1m, alertname: EpochStoreCheckpointOverdue, exp_alerts: []}
      - {eval_time: 3m, alertname: EpochStoreCheckpointOverdue, exp_alerts: []}
      - eval_time: 2m
        alertname: EpochStoreCheckpointOverdue
        exp_alerts:
          - exp_labels: {severity: warning, container: ocean}
            exp_annotations:
              summary: ocean has committed nothing for 45 minutes.
              runbook: docs/guides/runbook/epochs.md#stalled-epoch
  - interval: 1m
    input_series:
      - series: 'epochstore_node_available_bytes{node="server-0",rack="r1"}'
        values: 15 14x20
      - series: 'epochstore_node_used_bytes{node="server-0",rack="r1"}'
        values: 85 86x20
    alert_rule_test:
      - {eval_time: 10m, alertname: EpochStoreDiskNearlyFull, exp_alerts: []}
      - eval_time: 11m
        alertname: EpochStoreDiskNearlyFull
        exp_alerts:
          - exp_labels: {severity: warning, rack: r1}
            exp_annotations:
              summary: 1 servers of r1 have less than 15% of their space left.
              runbook: docs/guides/runbook/space.md#full-disk
  - interval: 1m
    input_series:
      - series: 'epochstore_container_oldest_pin_age_seconds{container="ocean"}'
        values: 86400+60x20
    alert_rule_test:
      - {eval_time: 10m, alertname: EpochStoreOldPin, exp_alerts: []}
      - eval_time: 11m
        alertname: EpochStoreOldPin
        exp_alerts:
          - exp_labels: {severity: warning, container: ocean}
            exp_annotations:
              summary: A pin on ocean is more than a day old.
              runbook: docs/guides/runbook/space.md#leaked-pin
  - interval: 1m
    input_series:
      - series: 'epochstore_container_used_bytes{container="ocean"}'
        values: 60x15 65x15
      - series: 'epochstore_container_last_commit_stored_bytes{container="ocean"}'
        values: 30x31
      - series: 'epochstore_container_quota_bytes{container="ocean"}'
        values: 100x31
    alert_rule_test:
      - {eval_time: 15m, alertname: EpochStoreQuotaNearlyUsed, exp_alerts: []}
      - eval_time: 27m
        alertname: EpochStoreQuotaNearlyUsed
        exp_alerts:
          - exp_labels: {severity: warning, container: ocean}
            exp_annotations:
              summary: Another epoch like its last would take ocean above 90% of its quota.
              runbook: docs/guides/operators.md#quotas
