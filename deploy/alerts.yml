# Prometheus alert rules, for validators whose /metrics are scraped under the job "tidewater",
# and gateways under "tidewater-gateway". They hold at any interval up to the default of a minute.
# Each runbook is a section of a page, by its path from docs/operators.
groups:
  - name: tidewater
    rules:
      - alert: ValidatorDown
        expr: up{job="tidewater"} == 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: It does not answer. Its last log line says why., runbook: running.md#the-process }

      - alert: CrashLoop
        expr: changes(tidewater_start_time_seconds[15m]) >= 3
        labels: { severity: page }
        annotations: { summary: It has started three times in 15 minutes. See its log and the kernel's., runbook: running.md#the-process }

      - alert: DiskFrozen
        expr: tidewater_disk_wait_seconds > 10
        labels: { severity: page }
        annotations: { summary: "Its disk has not finished a write for {{ $value | humanizeDuration }}.", runbook: recovering.md#a-frozen-disk }

      - alert: ValidatorHung
        expr: tidewater_status_age_seconds > 30 unless tidewater_disk_wait_seconds > 10
        labels: { severity: page }
        annotations: { summary: Its ordering thread has stopped. Restart it., runbook: running.md#the-process }

      - alert: ValidatorMostlyAbsent
        expr: tidewater_attendance < 0.5 unless tidewater_disk_wait_seconds > 10
        for: 5m
        labels: { severity: page }
        annotations: { summary: It misses most rounds. Its machine may be paused or starved., runbook: running.md#peers }

      - alert: ChainForked
        expr: tidewater_forked == 1
        labels: { severity: page }
        annotations: { summary: It was shown a header that contradicts its own., runbook: recovering.md#a-fork }

      - alert: ChainStalled
        expr: >
          tidewater_stalled_seconds > 30
          and tidewater_network_height <= tidewater_certified_height
          unless tidewater_status_age_seconds > 10
        labels: { severity: page }
        annotations: { summary: Nothing is certified here or at its peers., runbook: recovering.md#a-stalled-chain }

      # The wait starts again whenever a batch expires and its venue signs another, so take the mean.
      - alert: BatchesNotCommitted
        expr: avg_over_time(tidewater_queue_stalled_seconds[2m]) > 5
        labels: { severity: page }
        annotations: { summary: It accepts batches and none is ordered., runbook: troubleshooting.md#batches-that-do-not-commit }

      - alert: ValidatorBehind
        expr: tidewater_network_height - tidewater_certified_height > 64
        for: 5m
        labels: { severity: page }
        annotations: { summary: "It is {{ $value }} heights behind.", runbook: running.md#monitoring }

      - alert: StartAwaitsPeer
        expr: tidewater_peer_awaited == 1
        for: 1m
        labels: { severity: page }
        annotations: { summary: "It signs nothing until validator {{ $labels.peer }} answers, or you go on without it.", runbook: recovering.md#after-an-outage }

      - alert: ValidatorNotProposing
        expr: tidewater_running == 0
        for: 5m
        labels: { severity: page }
        annotations: { summary: It signs nothing and counts among the f., runbook: recovering.md#a-lost-disk }

      - alert: DiskFilling
        expr: predict_linear(tidewater_disk_free_bytes[30m], 6 * 3600) < 0 or tidewater_disk_free_bytes < 2e9
        for: 10m
        labels: { severity: page }
        annotations: { summary: The disk is nearly full or will be in six hours., runbook: recovering.md#a-full-disk }

      - alert: QuorumAtRisk
        expr: tidewater_peers_connected + 1 - tidewater_quorum < (tidewater_validators - tidewater_quorum) / 4
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "{{ $value }} more validators can be lost.", runbook: recovering.md#a-stalled-chain }

      - alert: ClockWrong
        expr: abs(tidewater_clock_error_seconds) > 1
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "Its clock is {{ $value }} s from most others.", runbook: running.md#clocks }

      - alert: TimeSetBack
        expr: tidewater_setbacks > min_over_time(tidewater_setbacks[1h])
        labels: { severity: warning }
        annotations: { summary: Most clocks were or are wrong. Open drafts have expired., runbook: running.md#clocks }

      - alert: PeerOfAnotherVersion
        expr: tidewater_peers_incompatible > 0
        labels: { severity: warning }
        annotations: { summary: "{{ $value }} peers are refused. See /v1/status.", runbook: upgrading.md#versions }

      - alert: PeerConvicted
        expr: tidewater_peers_convicted > 0
        labels: { severity: warning }
        annotations: { summary: A peer signed twins. See /v1/evidence., runbook: members.md#a-validator-that-has-lied }

      - alert: ReplacedAsLeader
        expr: delta(tidewater_strikes[1h]) > 0
        labels: { severity: warning }
        annotations: { summary: It was replaced as a leader. Check its links and its CPU., runbook: running.md#peers }

      - alert: PeersSuspect
        expr: tidewater_peers_suspect > (tidewater_validators - tidewater_quorum) / 2
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "{{ $value }} peers are late, idle or lying.", runbook: running.md#peers }

      - alert: ParcelsGoMissing
        expr: rate(tidewater_parcels_fetched_total[5m]) > rate(tidewater_proposals_total[5m])
        for: 15m
        labels: { severity: warning }
        annotations: { summary: It fetches a parcel in every round. Check its links., runbook: running.md#peers }

      - alert: OrderedNotCertified
        expr: tidewater_ordered_height - tidewater_certified_height > 32
        for: 2m
        labels: { severity: warning }
        annotations: { summary: Its heights wait for a parcel or for execution., runbook: recovering.md#a-stalled-chain }

      - alert: SlowToCertify
        expr: histogram_quantile(0.99, rate(tidewater_wait_seconds_bucket[5m])) > 2
        for: 10m
        labels: { severity: warning }
        annotations: { summary: Heights take over 2 s or its clock is wrong., runbook: running.md#monitoring }

      - alert: HistoryLacking
        expr: tidewater_heights_lacking > 0
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "{{ $value }} heights are damaged or missing.", runbook: recovering.md#an-archives-history }

      - alert: SlowDisk
        expr: histogram_quantile(0.99, rate(tidewater_fsync_seconds_bucket[5m])) > 0.05
        for: 10m
        labels: { severity: warning }
        annotations: { summary: Every proposal waits for a slow sync., runbook: starting.md#machines }

      - alert: VenuesTurnedAway
        expr: rate(tidewater_batches_refused_total[5m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations: { summary: Its queue is full and venues are told to retry., runbook: running.md#the-process }

  - name: tidewater-gateway
    rules:
      - alert: GatewayDown
        expr: up{job="tidewater-gateway"} == 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: It does not answer or refuses the scraper's token., runbook: ../venues/gateway.md#health }

      - alert: GatewayUnhealthy
        expr: tidewater_gateway_healthy == 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: It cannot do its job. Its log and /health say why., runbook: ../venues/gateway.md#health }

      # Each restart begins the waits of the two rules above again.
      - alert: GatewayCrashLoop
        expr: changes(tidewater_gateway_start_time_seconds[15m]) >= 3
        labels: { severity: page }
        annotations: { summary: It has started three times in 15 minutes. See its log and the kernel's., runbook: ../venues/gateway.md#health }

      - alert: VenueOnHold
        expr: tidewater_gateway_on_hold == 1
        labels: { severity: page }
        annotations: { summary: It pays nothing until the venue reopens., runbook: ../venues/after-a-restart.md#what-to-do }
