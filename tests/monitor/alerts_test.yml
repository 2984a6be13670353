# For `promtool test rules`. Each case has a healthy series beside a faulty one, and lists all
# the alerts that fire.
rule_files: [../../packaging/alerts.yml]
evaluation_interval: 1m
tests:
  - name: a stopped run fires, and one that is slow, drained or has a hub cut off doesn't
    interval: 1m
    input_series:
      - {series: 'headwater_version_age_seconds{run="stuck"}', values: 0+60x10}
      - {series: 'headwater_version_period_seconds{run="stuck"}', values: 10x10}
      - {series: 'headwater_version_age_seconds{run="slow"}', values: 0+60x10}
      - {series: 'headwater_version_period_seconds{run="slow"}', values: 600x10}
      - {series: 'headwater_version_age_seconds{run="cut",region="a"}', values: 0+60x10}
      - {series: 'headwater_version_age_seconds{run="cut",region="b"}', values: 5x10}
      - {series: 'headwater_version_period_seconds{run="cut",region="b"}', values: 10x10}
      - {series: 'headwater_version_age_seconds{run="drained"}', values: 0+60x10}
      - {series: 'headwater_version_period_seconds{run="drained"}', values: 10x10}
      - {series: 'headwater_drained{run="drained"}', values: 1x10}
      - {series: 'headwater_drained{run="stuck"}', values: 0x10}
      - {series: 'headwater_has_leader{run="stuck"}', values: 1 0x9}
      - {series: 'headwater_has_leader{run="cut",region="a"}', values: 0x10}
      - {series: 'headwater_has_leader{run="cut",region="b"}', values: 1x10}
    promql_expr_test:
      - expr: count by (alertname, run) (ALERTS{alertstate="firing"})
        eval_time: 1m
      - expr: count by (alertname, run) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="HeadwaterNotAdvancing",run="stuck"}', value: 1}
          - {labels: '{alertname="HeadwaterNoLeader",run="stuck"}', value: 1}

  - name: lasting faults fire, and brief ones don't
    interval: 1m
    input_series:
      - {series: 'up{job="headwater",region="bad"}', values: 0x30}
      - {series: 'up{job="headwater",region="good"}', values: 1x18 0 1x10}
      - {series: 'headwater_stalled{region="bad"}', values: 1x30}
      - {series: 'headwater_stalled{region="good"}', values: 0x19 1 0x9}
      - {series: 'headwater_ready{region="bad"}', values: 0x30}
      - {series: 'headwater_ready{region="good"}', values: 1x10 0x12 1x6}
      - {series: 'headwater_stripes{region="bad"}', values: 4x30}
      - {series: 'headwater_stripes_up{region="bad"}', values: 3x30}
      - {series: 'headwater_stripes{region="good"}', values: 4x30}
      - {series: 'headwater_stripes_up{region="good"}', values: 4x19 3 4x9}
      - {series: 'headwater_spares{region="bad"}', values: 1x30}
      - {series: 'headwater_spares_up{region="bad"}', values: 0x30}
      - {series: 'headwater_spares{region="good"}', values: 0x30}
      - {series: 'headwater_spares_up{region="good"}', values: 0x30}
      - {series: 'headwater_sites{region="bad",state="training"}', values: 12x4 5x25}
      - {series: 'headwater_sites{region="good",state="training"}', values: 12x4 5x25}
      - {series: 'headwater_sites{region="good",state="slow"}', values: 0x4 6x25}
      - {series: 'headwater_refused_updates_total{region="bad"}', values: 0+3x30}
      - {series: 'headwater_refused_updates_total{region="good"}', values: 0x17 1x12}
      - {series: 'headwater_peer_refusals_total{region="bad"}', values: 0+3x30}
      - {series: 'headwater_peer_refusals_total{region="good"}', values: 0x17 1x12}
      - {series: 'headwater_credential_expiry_timestamp_seconds{region="bad"}', values: 2500000x30}
      - {series: 'headwater_credential_expiry_timestamp_seconds{region="good"}', values: 2700000x30}
      - {series: 'headwater_link_budget_bytes_per_second{region="bad"}', values: 100x30}
      - {series: 'headwater_link_bytes_total{region="bad",direction="in"}', values: 0+6600x30}
      - {series: 'headwater_link_budget_bytes_per_second{region="good"}', values: 100x30}
      - {series: 'headwater_link_bytes_total{region="good",direction="in"}', values: 0+5900x30}
      - {series: 'headwater_link_bytes_total{region="good",direction="out"}', values: 0+5900x30}
    promql_expr_test:
      - expr: count by (alertname, region) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="HeadwaterProcessDown",region="bad"}', value: 1}
          - {labels: '{alertname="HeadwaterStalled",region="bad"}', value: 1}
          - {labels: '{alertname="HeadwaterNotReady",region="bad"}', value: 1}
          - {labels: '{alertname="HeadwaterStripeMissing",region="bad"}', value: 1}
          - {labels: '{alertname="HeadwaterNoSpareLeft",region="bad"}', value: 1}
          - {labels: '{alertname="HeadwaterSitesLost",region="bad"}', value: 1}
          - {labels: '{alertname="HeadwaterUpdatesRefused",region="bad"}', value: 1}
          - {labels: '{alertname="HeadwaterPeerRefused",region="bad"}', value: 1}
          - {labels: '{alertname="HeadwaterCredentialExpiring",region="bad"}', value: 1}
          - {labels: '{alertname="HeadwaterOverBudget",region="bad"}', value: 1}

  - name: a drain pages only while sites train
    interval: 1m
    input_series:
      - {series: 'headwater_drained{region="bad"}', values: 1x20}
      - {series: 'headwater_sites{region="bad",state="training"}', values: 8x20}
      - {series: 'headwater_drained{region="good"}', values: 1x20}
      - {series: 'headwater_sites{region="good",state="training"}', values: 8x5 0x14}
    promql_expr_test:
      - expr: count by (alertname, region) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="HeadwaterDrainForgotten",region="bad"}', value: 1}

  - name: a process that keeps dying before it is ready fires, though some scrapes miss it
    interval: 1m
    input_series:
      - {series: 'headwater_ready{region="bad"}', values: 0x5 stale 0x5 stale 0x5 stale 0x5}
      - {series: 'headwater_ready{region="good"}', values: 0x5 stale 0x5 stale 0x5 stale 1x5}
    promql_expr_test:
      - expr: count by (alertname, region) (ALERTS{alertstate="firing"})
        eval_time: 23m
        exp_samples:
          - {labels: '{alertname="HeadwaterNotReady",region="bad"}', value: 1}

  - name: a region without a head pages, and one whose head moved to a spare doesn't
    interval: 1m
    input_series:
      - {series: 'headwater_stripe{region="bad",machine="0"}', values: 0x3 stale}
      - {series: 'headwater_stripe{region="bad",machine="1"}', values: 1x20}
      - {series: 'headwater_stripe{region="good",machine="0"}', values: 0x3 stale}
      - {series: 'headwater_stripe{region="good",machine="1"}', values: -1x3 0x16}
      - {series: 'headwater_sites{region="good",machine="0",state="training"}', values: 8x3 stale}
      - {series: 'headwater_sites{region="good",machine="1",state="training"}', values: _x4 8 7x15}
    promql_expr_test:
      - expr: count by (alertname, region) (ALERTS)
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="HeadwaterStripeMissing",region="bad"}', value: 1}

  - name: the death of the last process pages
    interval: 1m
    input_series:
      - {series: 'up{job="headwater",instance="first"}', values: 1 0x20}
      - {series: 'up{job="headwater",instance="last"}', values: 1x9 0x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{severity="page"})
        eval_time: 9m
      - expr: count by (alertname) (ALERTS{alertstate="firing",severity="page"})
        eval_time: 13m
        exp_samples:
          - {labels: '{alertname="HeadwaterAllDown"}', value: 1}

  - name: damage warns at once and pages if it lasts, and divergence pages
    interval: 1m
    input_series:
      - {series: 'headwater_disk_damage_total{region="bad"}', values: 2x20}
      - {series: 'headwater_disk_damaged{region="bad"}', values: 1x20}
      - {series: 'headwater_diverged_deltas_total{region="bad"}', values: 0x10 1x9}
      - {series: 'headwater_disk_damage_total{region="good"}', values: 0x20}
      - {series: 'headwater_disk_damaged{region="good"}', values: 1 0x19}
      - {series: 'headwater_diverged_deltas_total{region="good"}', values: 3x20}
    promql_expr_test:
      - expr: count by (alertname, region) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="HeadwaterDiskRots",region="bad"}', value: 1}
          - {labels: '{alertname="HeadwaterDamageUnrepaired",region="bad"}', value: 1}
          - {labels: '{alertname="HeadwaterDiverged",region="bad"}', value: 1}

  - name: a spike of the loss pages once, and names the version to restore
    interval: 1m
    input_series:
      - {series: 'headwater_last_good_kept_version{run="r",region="a"}', values: _x5 1234567x5 stale}
      - {series: 'headwater_last_good_kept_version{run="r",region="b"}', values: _x5 1234567x5 stale}
      - {series: 'headwater_last_good_kept_version{run="r",region="cut"}', values: _x5 1234567x15}
      - {series: 'headwater_has_leader{run="r",region="cut"}', values: 1x7 0x13}
    promql_expr_test:
      - expr: ALERTS{alertname="HeadwaterLossSpike"}
        eval_time: 4m
      - expr: ALERTS{alertname="HeadwaterLossSpike"}
        eval_time: 13m
    alert_rule_test:
      - alertname: HeadwaterLossSpike
        eval_time: 6m
        exp_alerts:
          - exp_labels: {run: r, severity: page}
            exp_annotations:
              summary: The loss of r has spiked
              action: >-
                The last good kept version is 1234567. `headwater status` gives the evidence. Mend the cause, then
                `headwater restore DIR 1234567`.

  - name: versions in doubt warn, unless a spike already pages
    interval: 1m
    input_series:
      - {series: 'headwater_versions_in_doubt{run="far",region="a"}', values: 1x5}
      - {series: 'headwater_loss_spike{run="far",region="a"}', values: 0x5}
      - {series: 'headwater_versions_in_doubt{run="spike",region="a"}', values: 1x5}
      - {series: 'headwater_loss_spike{run="spike",region="a"}', values: 1x5}
      - {series: 'headwater_versions_in_doubt{run="evaluated",region="a"}', values: 1x5}
      - {series: 'headwater_evaluated_loss_spike{run="evaluated",region="a"}', values: 1x5}
      - {series: 'headwater_versions_in_doubt{run="good",region="a"}', values: 0x5}
    promql_expr_test:
      - expr: count by (alertname, run) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="HeadwaterVersionsInDoubt",run="far"}', value: 1}

  - name: a site that keeps claiming too much is named, and one that did so for a moment is not
    interval: 1m
    input_series:
      - {series: 'headwater_doubted_tokens_per_second{run="r",region="a",site="odd"}', values: 9x10}
      - {series: 'headwater_doubted_tokens_per_second{run="r",region="a",site="b"}', values: _x5 9 stale}
    promql_expr_test:
      - expr: ALERTS{alertname="HeadwaterSiteMiscounts",alertstate="firing"}
        eval_time: 4m
    alert_rule_test:
      - alertname: HeadwaterSiteMiscounts
        eval_time: 7m
        exp_alerts:
          - exp_labels: {run: r, region: a, site: odd, severity: warning}
            exp_annotations:
              summary: Site odd of a claims far more tokens than its peers
              action: "`headwater status` has its figures. Mend its count, or give its true one to `headwater cap`."
