# The thresholds suit one checkpoint every 15 minutes. A container that has been idle for a day
# counts as finished.
groups:
  - name: epochstore
    rules:
      - alert: EpochStoreExporterDown
        expr: up{job="epochstore"} == 0
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "The exporter does not answer, so no other EpochStore alert can fire."
      # Every kind of problem in `cluster status` that has no rule of its own below.
      - alert: EpochStoreProblem
        expr: >-
          epochstore_cluster_problems{
          kind!~"no_leader|node_down|node_not_ready|maintenance|groups_.*"} > 0
        for: 2m
        labels:
          severity: critical
        annotations:
          summary: >-
            {{ with printf "epochstore_cluster_problem_info{instance='%s',kind='%s'}"
            $labels.instance $labels.kind | query }}{{ . | first | label "cause" }}.
            Remedy: {{ . | first | label "remedy" }}.{{ end }}
          runbook: docs/guides/runbook.md
      - alert: EpochStoreNoLeader
        expr: epochstore_cluster_has_leader == 0
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "No coordinator leads, so no epoch can commit."
          runbook: docs/guides/runbook/coordinators.md#lost-coordinator
      # The rules for nodes raise one alert per rack, and none for nodes in maintenance.
      - record: epochstore:node_down
        expr: (epochstore_node_up == 0) unless (epochstore_node_in_maintenance == 1)
      # Without replicas, a server harms nothing, and must not hide the next failure in its rack.
      - record: epochstore:rack_down_servers
        expr: >-
          count by (instance, rack)
          (epochstore:node_down{node=~"server-.*"} unless (epochstore_node_groups == 0))
      - alert: EpochStoreServerDown
        expr: epochstore:rack_down_servers
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "{{ $value }} servers of {{ $labels.rack }} are down."
          runbook: docs/guides/runbook/servers.md#lost-server
      # The alert for a rack whose servers are all down covers its coordinator.
      - alert: EpochStoreCoordinatorDown
        expr: >-
          epochstore:node_down{node=~"coordinator-.*"}
          unless on (instance, rack) (epochstore:rack_down_servers
          unless on (instance, rack) (epochstore_node_up{node=~"server-.*"} == 1))
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.node }} is down."
          runbook: docs/guides/runbook/coordinators.md#lost-coordinator
      - alert: EpochStoreServersAwaitRepair
        expr: >-
          count by (instance)
          ((epochstore:node_down or (epochstore_node_disk_failed == 1))
          and (epochstore_node_groups == 0))
        for: 1h
        labels:
          severity: info
        annotations:
          summary: "{{ $value }} servers are down, and their replicas have been rebuilt."
          runbook: docs/guides/runbook/servers.md#lost-server
      - alert: EpochStoreNodeNotReady
        expr: >-
          count by (instance, rack)
          ((epochstore_node_ready == 0) unless (epochstore_node_in_maintenance == 1))
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $value }} nodes of {{ $labels.rack }} run but have not finished recovery."
          runbook: docs/guides/runbook/coordinators.md#lost-coordinator
      - alert: EpochStoreGroupsUnavailable
        expr: epochstore_cluster_unavailable_groups > 0
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "{{ $value }} groups have no complete replica up."
          runbook: docs/guides/runbook/servers.md#lost-server
      - alert: EpochStoreGroupsDegraded
        expr: >-
          epochstore_cluster_degraded_groups > 0
          unless on (instance) ((epochstore_node_groups > 0) and (epochstore_node_up == 0))
        for: 30m
        labels:
          severity: warning
        annotations:
          summary: "{{ $value }} groups have fewer than three complete replicas."
          runbook: docs/guides/runbook/servers.md#lost-server
      - alert: EpochStoreEpochStalled
        expr: epochstore_container_oldest_open_epoch_age_seconds > 300
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "An epoch of {{ $labels.container }} has been open for more than 5 minutes."
          runbook: docs/guides/runbook/epochs.md#stalled-epoch
      - alert: EpochStoreEpochAborted
        expr: epochstore_container_last_abort_age_seconds < 1800
        labels:
          severity: warning
        annotations:
          summary: "An epoch of {{ $labels.container }} was aborted within the last 30 minutes."
          runbook: docs/guides/runbook/epochs.md#aborted-epoch
      - alert: EpochStoreCheckpointOverdue
        expr: >-
          epochstore_container_committed_epoch_age_seconds > 2700
          and epochstore_container_committed_epoch_age_seconds < 86400
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.container }} has committed nothing for 45 minutes."
          runbook: docs/guides/runbook/epochs.md#stalled-epoch
      - alert: EpochStoreDiskNearlyFull
        expr: >-
          count by (instance, rack) (epochstore_node_available_bytes
          / (epochstore_node_available_bytes + epochstore_node_used_bytes) < 0.15)
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "{{ $value }} servers of {{ $labels.rack }} have less than 15% of their space left."
          runbook: docs/guides/runbook/space.md#full-disk
      - alert: EpochStoreQuotaNearlyUsed
        expr: >-
          (epochstore_container_used_bytes + epochstore_container_last_commit_stored_bytes)
          / epochstore_container_quota_bytes > 0.9
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "Another epoch like its last would take {{ $labels.container }} above 90% of its quota."
          runbook: docs/guides/operators.md#quotas
      - alert: EpochStoreOldPin
        expr: epochstore_container_oldest_pin_age_seconds > 86400
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "A pin on {{ $labels.container }} is more than a day old."
          runbook: docs/guides/runbook/space.md#leaked-pin
