# For `promtool test rules`: each alert stays quiet through what is normal, and fires for what is not.
rule_files: [../../packaging/alerts.yml]
evaluation_interval: 15s

tests:
  - name: a healthy fleet in the middle of a drain, with one controller briefly cut off from the store
    interval: 1m
    input_series:
      - { series: 'baton_store_healthy{instance="a"}', values: "1x60" }
      - { series: 'baton_store_healthy{instance="b"}', values: "1x57 0x3" }
      - { series: 'etcd_mvcc_db_total_size_in_use_in_bytes{job="baton-store"}', values: "79x60" }
      - { series: 'etcd_server_quota_backend_bytes{job="baton-store"}', values: "100x60" }
      - { series: 'up{job="baton-store"}', values: "1x57 0x3" }
      - { series: 'baton_controller_planner{instance="a"}', values: "1x60" }
      - { series: 'baton_controller_planner{instance="b"}', values: "0x60" }
      - { series: baton_drains_running, values: "1x60" }
      - { series: baton_drains_standstill_seconds, values: "30x60" }
      - { series: baton_drains_incomplete, values: "0x56 1x4" }
      - { series: baton_handovers_in_doubt, values: "0x60" }
      - { series: 'baton_vms_down{cause="host_fenced"}', values: "0x59 3" }
      - { series: baton_controllers_unreached, values: "0x57 1x2" }
      - { series: baton_pauses_over_budget_total, values: "3x60" }
      - { series: baton_migrations_completed_total, values: "0+100x60" }
      - { series: 'baton_migrations_failed_total{reason="stalled"}', values: "0+1x60" }
      - { series: 'baton_migrations_failed_total{reason="cancelled"}', values: "0+50x60" }
      - { series: 'baton_hosts{state="unreachable"}', values: "0x56 1x4" }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 60m, exp_samples: [] }

  - name: everything has gone wrong
    interval: 1m
    input_series:
      - { series: baton_store_healthy, values: "0x60" }
      - { series: 'etcd_mvcc_db_total_size_in_use_in_bytes{job="baton-store"}', values: "81x60" }
      - { series: 'etcd_server_quota_backend_bytes{job="baton-store"}', values: "100x60" }
      - { series: 'up{job="baton-store"}', values: "0x60" }
      - { series: baton_controller_planner, values: "0x60" }
      - { series: baton_drains_running, values: "1x60" }
      - { series: baton_drains_standstill_seconds, values: "0+60x60" }
      - { series: 'baton_controller_clock_skew_seconds{instance="a"}', values: "0x60" }
      - { series: 'baton_controller_clock_skew_seconds{instance="b"}', values: "-180x60" }
      - { series: baton_drains_incomplete, values: "1x60" }
      - { series: baton_handovers_in_doubt, values: "1x60" }
      - { series: baton_agents_refused, values: "1x60" }
      # The same VMs, before and after a fence.
      - { series: 'baton_vms_down{cause="host_unreachable"}', values: "0x57 2 2 0" }
      - { series: 'baton_vms_down{cause="host_fenced"}', values: "0x59 2" }
      - { series: baton_controllers_unreached, values: "1x60" }
      - { series: baton_vms_unstartable, values: "1x60" }
      - { series: baton_pauses_over_budget_total, values: "0x55 1x5" }
      - { series: baton_migrations_completed_total, values: "7x60" }
      - { series: 'baton_migrations_failed_total{reason="checksum"}', values: "0+1x60" }
      - { series: 'baton_migrations_failed_total{reason="device"}', values: "0+1x60" }
      - { series: 'baton_hosts{state="unreachable"}', values: "1x60" }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 60m
        exp_samples:
          - { labels: '{alertname="BatonHandoverInDoubt"}', value: 1 }
          - { labels: '{alertname="BatonStoreUnavailable"}', value: 1 }
          - { labels: '{alertname="BatonStoreNearlyFull"}', value: 1 }
          - { labels: '{alertname="BatonStoreMemberDown"}', value: 1 }
          - { labels: '{alertname="BatonNoPlanner"}', value: 1 }
          - { labels: '{alertname="BatonPauseOverBudget"}', value: 1 }
          - { labels: '{alertname="BatonChecksumMismatch"}', value: 1 }
          - { labels: '{alertname="BatonDeviceFault"}', value: 1 }
          - { labels: '{alertname="BatonMigrationsFailing"}', value: 2 }
          - { labels: '{alertname="BatonDrainStuck"}', value: 1 }
          - { labels: '{alertname="BatonClocksDisagree"}', value: 1 }
          - { labels: '{alertname="BatonDrainIncomplete"}', value: 1 }
          - { labels: '{alertname="BatonAgentRefused"}', value: 1 }
          - { labels: '{alertname="BatonVmsDown"}', value: 1 }
          - { labels: '{alertname="BatonControllerUnreached"}', value: 1 }
          - { labels: '{alertname="BatonVmsCannotStart"}', value: 1 }
          - { labels: '{alertname="BatonHostsUnreachable"}', value: 1 }

  - name: one controller of two dies, and so does a host that is scraped with them
    interval: 1m
    input_series:
      - { series: 'baton_controller_planner{job="baton",instance="a"}', values: "1x60" }
      - { series: 'baton_controller_planner{job="baton",instance="b"}', values: "0x9 stale" }
      - { series: 'up{job="baton",instance="a"}', values: "1x60" }
      - { series: 'up{job="baton",instance="b"}', values: "1x9 0x50" }
      - { series: 'up{job="baton",instance="host"}', values: "1x9 0x50" }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="BatonControllerDown",alertstate="firing"})
        eval_time: 60m
        exp_samples:
          - { labels: '{instance="b"}', value: 1 }

  - name: one controller of two cannot reach the store
    interval: 1m
    input_series:
      - { series: 'baton_store_healthy{instance="a"}', values: "1x60" }
      - { series: 'baton_store_healthy{instance="b"}', values: "0x60" }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="BatonControllerWithoutStore",alertstate="firing"})
        eval_time: 60m
        exp_samples:
          - { labels: '{instance="b"}', value: 1 }

  - name: a rollout whose hosts each take most of an hour, and which then stands still and halts
    interval: 1m
    input_series:
      - { series: baton_controller_planner, values: "1x240" }
      - { series: baton_rollout_standstill_seconds, values: "0+60x59 0+60x119 0x60" }
      - { series: 'baton_rollouts{state="halted"}', values: "0x179 1x60" }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 130m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 140m
        exp_samples: [{ labels: '{alertname="BatonRolloutStuck"}', value: 1 }]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 190m
        exp_samples: [{ labels: '{alertname="BatonRolloutHalted"}', value: 1 }]

  - name: Baton holds back on a host for a moment, and later for good, and a power device fails
    interval: 30s
    input_series:
      - { series: baton_controller_planner, values: "1x120" }
      - { series: 'baton_fencing_hosts_held{reason="partition"}', values: "0x19 1 0x40 1x60" }
      - { series: 'baton_fencing_hosts_held{reason="cut_limit"}', values: "0x120" }
      - { series: baton_fencing_hosts_failing_check, values: "1x120" }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 10m15s, exp_samples: [] }
      - expr: count by (alertname, reason) (ALERTS{alertstate="firing"})
        eval_time: 60m
        exp_samples:
          - { labels: '{alertname="BatonFenceHeld",reason="partition"}', value: 1 }
          - { labels: '{alertname="BatonPowerDeviceFailing"}', value: 1 }

  - name: certificates near their end, where people's may be short on purpose
    interval: 1m
    input_series:
      - { series: 'baton_certificate_remaining_seconds{of="own"}', values: "20000000x60" }
      - { series: 'baton_certificate_remaining_seconds{of="operator"}', values: "3600x60" }
      - { series: 'baton_certificate_remaining_seconds{of="authority"}', values: "1000000x60" }
      - { series: 'baton_certificate_remaining_seconds{of="host",instance="a"}', values: "20000000x60" }
      - { series: 'baton_certificate_remaining_seconds{of="host",instance="b"}', values: "80000x60" }
    promql_expr_test:
      - expr: count by (alertname, of) (ALERTS{alertstate="firing",alertname=~"BatonCertificate.*"})
        eval_time: 60m
        exp_samples:
          - { labels: '{alertname="BatonCertificateExpiring",of="authority"}', value: 1 }
          - { labels: '{alertname="BatonCertificateExpiring",of="host"}', value: 1 }
          - { labels: '{alertname="BatonCertificateAboutToExpire",of="host"}', value: 1 }

  - name: one controller has an empty store, and another's was restored
    interval: 1m
    input_series:
      - { series: baton_controller_planner, values: "1x60" }
      - { series: 'baton_store_wrong{instance="a"}', values: "1x60" }
      - { series: 'baton_store_wrong{instance="b"}', values: "0x60" }
      - { series: baton_store_restore, values: "0x50 700x10" }
      - { series: baton_vms_missing, values: "0x50 4x10" }
      - { series: baton_vms_unrecorded, values: "0x50 1x10" }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 60m
        exp_samples:
          - { labels: '{alertname="BatonWrongStore"}', value: 1 }
          - { labels: '{alertname="BatonStoreRolledBack"}', value: 1 }
          - { labels: '{alertname="BatonVmsMissing"}', value: 1 }
          - { labels: '{alertname="BatonUnrecordedVms"}', value: 1 }

  - name: a restore waits for hosts that are away, and hosts are awaited briefly, on one controller, and then for long
    interval: 1m
    input_series:
      - { series: baton_controller_planner, values: "1x60" }
      - { series: baton_vms_not_found, values: "9x60" }
      - { series: baton_vms_missing, values: "0x9 2 0x50" }
      - { series: 'baton_hosts_awaited{instance="a"}', values: "0x9 3 0x9 3x40" }
      - { series: 'baton_hosts_awaited{instance="b"}', values: "0x9 3 0x39 3x10" }
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS{alertstate="firing"}[45m])', eval_time: 45m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 60m
        exp_samples:
          - { labels: '{alertname="BatonHostsAwaited"}', value: 1 }

  - name: VMs are down for two causes, and one's cause changes within the alert's minute
    interval: 15s
    input_series:
      - { series: 'baton_vms_down{instance="a",cause="host_unreachable"}', values: "3 3 0x8" }
      - { series: 'baton_vms_down{instance="a",cause="host_fenced"}', values: "0 0 2x8" }
      - { series: 'baton_vms_down{instance="b",cause="host_fenced"}', values: "0 0 2x8" }
      - { series: 'baton_vms_down{instance="a",cause="hung"}', values: "0 0 1x8" }
    alert_rule_test:
      - alertname: BatonVmsDown
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations:
              summary: "VMs that are down, or not known to run: 3. `baton vm list --down` says why."
              causes: "host_fenced=2 hung=1 "
