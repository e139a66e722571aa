# Prometheus alert rules for Baton. docs/monitoring.md says how to scrape it, and docs/runbook.md what to do.
# Every controller reports the same counts of the fleet, hence max(). Each migration is counted by one, hence sum().
groups:
  - name: baton
    rules:
      - alert: BatonVmsDown
        expr: max(sum without (cause) (baton_vms_down)) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "VMs that are down, or not known to run: {{ $value }}. `baton vm list --down` says why."
          # Not a label, or the minute would start again whenever a VM's cause changed.
          causes: '{{ range query "max by (cause) (baton_vms_down) > 0" | sortByLabel "cause" }}{{ .Labels.cause }}={{ .Value }} {{ end }}'

      - alert: BatonHandoverInDoubt
        expr: max(baton_handovers_in_doubt) > 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "VMs that may be running nowhere: {{ $value }}. `baton vm list` shows whom each waits for."

      - alert: BatonStoreUnavailable
        expr: max(baton_store_healthy) == 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "No controller can write to the store, so guests' writes and migrations are waiting."

      - alert: BatonStoreNearlyFull
        expr: max(etcd_mvcc_db_total_size_in_use_in_bytes{job="baton-store"} / etcd_server_quota_backend_bytes) > 0.8
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "The store has used {{ $value | humanizePercentage }} of its quota, at which it will refuse writes."

      - alert: BatonStoreMemberDown
        expr: up{job="baton-store"} == 0 or etcd_server_has_leader{job="baton-store"} == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The store is running without {{ $labels.instance }}. That member's log says why."

      - alert: BatonWrongStore
        expr: max(baton_store_wrong) > 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "A controller's store is empty, or another cluster's. `baton cluster show` says what to do."

      - alert: BatonVmsMissing
        expr: max(baton_vms_missing) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The store was restored, and {{ $value }} VMs wait for an operator. See `baton vm list --state missing`."

      - alert: BatonHostsAwaited
        expr: min(baton_hosts_awaited) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "No VM that goes down starts again until {{ $value }} more hosts attach. See `baton cluster show`."

      # The second part is for a gauge that was absent for the hour before, as it is while the store is away.
      - alert: BatonStoreRolledBack
        expr: max(changes(baton_store_restore[1h])) > 0
          or count(
            count_values("restore", baton_store_restore > 0)
            unless count_values("restore", last_over_time(baton_store_restore[30d] offset 1h)))
          and count(last_over_time(baton_store_restore[30d] offset 1h))
        labels: { severity: ticket }
        annotations:
          summary: "The store has lost writes. Repeat the deletions, drains and revocations that came after its backup."

      - alert: BatonUnrecordedVms
        expr: max(baton_vms_unrecorded) > 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "VMs that the records do not account for: {{ $value }}. See `baton vm list --state unrecorded`."

      - alert: BatonNoPlanner
        expr: absent(baton_controller_planner == 1)
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "No controller is planning, so no migration can start."

      - alert: BatonPauseOverBudget
        expr: sum(increase(baton_pauses_over_budget_total[15m])) > 0
        labels: { severity: ticket }
        annotations:
          summary: "A guest was paused for longer than its budget. Look for a fault on that migration's hosts or links."

      - alert: BatonChecksumMismatch
        expr: sum(increase(baton_migrations_failed_total{reason="checksum"}[1h])) > 0
        labels: { severity: ticket }
        annotations:
          summary: "State kept arriving corrupt. The VM stayed on its source; suspect one of the two hosts' memory."

      - alert: BatonDeviceFault
        expr: sum(increase(baton_migrations_failed_total{reason="device"}[1h])) > 0
        labels: { severity: ticket }
        annotations:
          summary: "A device hung or died, so its VM could not be moved. `baton migration explain VM` names the device."

      - alert: BatonMigrationsFailing
        expr: |
          sum by (reason) (increase(baton_migrations_failed_total{reason!="cancelled"}[15m]))
            > scalar(clamp_min(sum(increase(baton_migrations_completed_total[15m])) / 10, 2))
        labels: { severity: ticket }
        annotations:
          summary: "Many migrations fail with {{ $labels.reason }}. `baton migration explain` says what would help."

      - alert: BatonDrainStuck
        expr: max(baton_drains_standstill_seconds) > 600
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "A drain is running, but has moved no VM for 25 minutes. `baton drain show` says what holds it up."

      - alert: BatonDrainIncomplete
        expr: max(baton_drains_incomplete) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "A drain left VMs on its hosts, which must not be rebooted. See `baton drain list --state incomplete`."

      # Raise the hour if one host's maintenance takes longer.
      - alert: BatonRolloutStuck
        expr: max(baton_rollout_standstill_seconds) > 3600
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "A rollout is running, but has finished no host for 75 minutes. `baton rollout show` says why."

      - alert: BatonRolloutHalted
        expr: max(baton_rollouts{state="halted"}) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "A rollout has halted, since too many of its hosts or their migrations failed. `baton rollout show` lists them."

      - alert: BatonAgentRefused
        expr: max(baton_agents_refused) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "An agent cannot show that its host's earlier VMs are gone. `baton host show` says what to do."

      - alert: BatonVmsCannotStart
        expr: max(baton_vms_unstartable) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "VMs that no host has been able to start: {{ $value }}. `baton vm list --state failed` says why."

      - alert: BatonHostsUnreachable
        expr: max(baton_hosts{state="unreachable"}) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Unreachable hosts: {{ $value }}. Fence one only once it is certainly powered off."

      - alert: BatonFenceHeld
        expr: max by (reason) (baton_fencing_hosts_held) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Baton has not fenced {{ $value }} silent hosts that have VMs: {{ $labels.reason }}. See `baton fencing show`."

      - alert: BatonPowerDeviceFailing
        expr: max(baton_fencing_hosts_failing_check) > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "Hosts with a power device that fails its check: {{ $value }}. See `baton fencing show`."

      - alert: BatonControllerDown
        expr: up == 0 and on (job, instance) last_over_time(baton_controller_planner[7d])
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The controller at {{ $labels.instance }} does not answer. Start it, or stop scraping it if it is retired."

      - alert: BatonControllerWithoutStore
        expr: baton_store_healthy == 0 and on () max(baton_store_healthy) == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The controller at {{ $labels.instance }} cannot write to the store, though another can. See its log."

      - alert: BatonControllerUnreached
        expr: baton_controllers_unreached > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} cannot reach another controller. Check `baton cluster show` and each --advertise."

      - alert: BatonCertificateExpiring
        expr: min by (of) (baton_certificate_remaining_seconds{of!~"viewer|operator"}) < 14 * 86400
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "A certificate ({{ $labels.of }}) expires in {{ $value | humanizeDuration }}, and its connections will end."

      - alert: BatonCertificateAboutToExpire
        expr: min by (of) (baton_certificate_remaining_seconds{of!~"viewer|operator"}) < 86400
        for: 10m
        labels: { severity: page }
        annotations:
          summary: "A certificate ({{ $labels.of }}) expires in {{ $value | humanizeDuration }}. Replace it now."

      - alert: BatonClocksDisagree
        expr: max(baton_controller_clock_skew_seconds) - min(baton_controller_clock_skew_seconds) > 30
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Controllers' wall clocks differ by {{ $value }} s. Times in lists and logs will mislead; check NTP."
