# Prometheus alert rules for Headwater. Scrape every hub process under the job name "headwater".
# They work on one region's hub alone, and on all of a run's together. See docs/operate.md.
groups:
  - name: headwater
    rules:
      - alert: HeadwaterNotAdvancing
        expr: >
          min by (run) (headwater_version_age_seconds) > 120
          and min by (run) (headwater_version_age_seconds)
            > 5 * max by (run) (headwater_version_period_seconds)
          unless min by (run) (headwater_drained) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Run {{ $labels.run }} makes no versions"
          action: "`headwater status` says why, and what to do."

      - alert: HeadwaterNoLeader
        expr: max by (run) (headwater_has_leader) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No hub of run {{ $labels.run }} hears a leader"
          action: "Start or reconnect a majority of the replicas. `headwater status` names them."

      # The two rules above need a live process to speak.
      - alert: HeadwaterAllDown
        expr: max(up{job="headwater"} or 0 * max_over_time(up{job="headwater"}[1d])) == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "No Headwater process that this Prometheus scrapes answers"
          action: "Start the headwater service on the hubs' machines. After a lost disk, don't format."

      - alert: HeadwaterProcessDown
        expr: up{job="headwater"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} doesn't answer"
          action: "Start the headwater service there. After a lost disk, don't format."

      - alert: HeadwaterStalled
        expr: headwater_stalled == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The disk of machine {{ $labels.machine }} in {{ $labels.region }} is full, fails or hangs"
          action: "Its /healthz has the cause. It goes on by itself once the disk takes writes."

      # A start finds damage before the first scrape, so the count itself is watched, not its rate.
      - alert: HeadwaterDiskRots
        expr: headwater_disk_damage_total > 0
        labels: {severity: warning}
        annotations:
          summary: "The hub of {{ $labels.region }} has found damage on its disk"
          action: "It repairs that from the others. `headwater status` names it. Check the disk; a restart clears this."

      - alert: HeadwaterDamageUnrepaired
        expr: headwater_disk_damaged == 1
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "The hub of {{ $labels.region }} finds no good copy of a damaged record"
          action: "Start the other hubs, and delete no data folder. `headwater status` names the record."

      # A process that keeps dying misses scrapes, which must not start the wait again.
      - alert: HeadwaterNotReady
        expr: last_over_time(headwater_ready[3m]) == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Machine {{ $labels.machine }} in {{ $labels.region }} is cut off, still recovering, or keeps dying"
          action: "Its /readyz has the cause. Don't restart other replicas meanwhile."

      # Only the head counts the stripes, so the second half is for when the head is what is missing.
      - alert: HeadwaterStripeMissing
        expr: >
          count by (run, region) (headwater_stripes_up < headwater_stripes)
          or (count by (run, region) (headwater_stripe) unless on (run, region) headwater_stripe == 0)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The hub of {{ $labels.region }} lacks a stripe, so its sites can't exchange"
          action: "Start the machine that `headwater status` names, or a spare."

      - alert: HeadwaterNoSpareLeft
        expr: headwater_spares_up == 0 and headwater_spares > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The hub of {{ $labels.region }} has no spare left"
          action: "Bring back or replace the failed machine. It becomes the spare."

      # A head that has moved leaves the same sites in two machines' series, so peaks don't add up.
      - alert: HeadwaterSitesLost
        expr: >
          sum by (run, region) (headwater_sites{state=~"training|slow"})
            < 0.5 * max by (run, region) (max_over_time(headwater_sites{state="training"}[6h]))
          unless on (run, region) headwater_drained == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.region }} has lost over half of its sites"
          action: "`headwater status --region {{ $labels.region }}` says why each one went."

      - alert: HeadwaterDrainForgotten
        expr: >
          sum by (run, region) (headwater_sites{state=~"training|slow"}) > 0
          and on (run, region) headwater_drained == 1
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "Sites train in {{ $labels.region }}, but its hub is drained and takes no updates"
          action: "Run `headwater resume`, or have the sites save a checkpoint and leave."

      - alert: HeadwaterUpdatesRefused
        expr: rate(headwater_refused_updates_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.region }} keeps refusing updates"
          action: "A site may have diverged. `headwater status` names it."

      - alert: HeadwaterDiverged
        expr: increase(headwater_diverged_deltas_total[15m]) > 0
        labels: {severity: page}
        annotations:
          summary: "Training in {{ $labels.region }} has diverged, and its deltas are refused"
          action: "Lower the sites' learning rate, and check the model."

      - alert: HeadwaterSiteMiscounts
        expr: max_over_time(headwater_doubted_tokens_per_second[1m])
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Site {{ $labels.site }} of {{ $labels.region }} claims far more tokens than its peers"
          action: "`headwater status` has its figures. Mend its count, or give its true one to `headwater cap`."

      # Its value is the version to go back to. Only a hub that sees a spike, in the sites' loss or an
      # evaluator's, has this series. One that is cut off never hears of the restore.
      - alert: HeadwaterLossSpike
        expr: min by (run) (headwater_last_good_kept_version unless headwater_has_leader == 0)
        labels: {severity: page}
        annotations:
          summary: "The loss of {{ $labels.run }} has spiked"
          action: >-
            {{ if lt $value 0.0 }}No kept version is known to be good. See `headwater status`.
            {{- else }}The last good kept version is {{ printf "%.0f" $value }}. `headwater status` gives
            the evidence. Mend the cause, then
            `headwater restore DIR {{ printf "%.0f" $value }}`.{{ end }}

      - alert: HeadwaterVersionsInDoubt
        expr: >
          max by (run) (headwater_versions_in_doubt == 1
            unless headwater_loss_spike == 1 unless headwater_evaluated_loss_spike == 1
            unless headwater_has_leader == 0)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A region or a version of {{ $labels.run }} is far from the others"
          action: "The model may be worse than the sites' loss shows. `headwater status` says why, and where to go back to."

      - alert: HeadwaterPeerRefused
        expr: rate(headwater_peer_refusals_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.region }} keeps refusing a peer"
          action: "`headwater status` has the cause: a credential, a release or a cluster file."

      - alert: HeadwaterCredentialExpiring
        expr: headwater_credential_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A credential in use in {{ $labels.region }} has ended, or ends within 30 days"
          action: "`headwater status` names it. Renew it with `headwater issue`; nothing restarts."

      - alert: HeadwaterOverBudget
        expr: >
          max without (direction) (rate(headwater_link_bytes_total[5m]))
            > 1.02 * max_over_time(headwater_link_budget_bytes_per_second[5m])
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Machine {{ $labels.machine }} in {{ $labels.region }} exceeds its share of the budget"
          action: "Check that all hubs have the same cluster file, and the link for heavy loss."
