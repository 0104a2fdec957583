# Prometheus alert rules. docs/operations.md says what to do about each.
groups:
  - name: gangway
    rules:
      - alert: GangwayNoCoordinator
        expr: absent(gangway_coordinator == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No control host is the coordinator. Guests keep running, but nothing moves or recovers."
      - alert: GangwayStoreMemberDown
        expr: gangway_store_member_up == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.member }} does not vote in the store."
      - alert: GangwayWrongStore
        expr: gangway_store_disputes > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} hosts find the store empty, older or another cluster's, and do not obey it."
      - alert: GangwayRecordUnreadable
        expr: gangway_store_unreadable_records > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} records in the store cannot be read. `gangway status` names them."
      - alert: GangwayPromiseBroken
        expr: gangway_promise_broken > 0
        labels: {severity: critical}
        annotations:
          summary: "A guest was moved with memory that differed. `gangway status` names it."
      - alert: GangwayGuestsUnmanaged
        expr: gangway_host_unmanaged_guests > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.host }} runs guests that Gangway does not control. See its log."
      - alert: GangwayHostUnreachable
        expr: gangway_host_up == 0 and (gangway_host_guests > 0 or gangway_host_guests_unknown == 1)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.host }} is unreachable and may have guests. If it has lost power, run gangway host confirm-off."
      - alert: GangwayGuestsDown
        expr: gangway_guests{state=~"stopped|failed|paused"} > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} guests are {{ $labels.state }}. See gangway vm list."
      # A guest whose starts fail goes from state to state, which resets the timer above.
      - alert: GangwayGuestsDown
        expr: gangway_guest_down_seconds > 120
        labels: {severity: critical, state: down}
        annotations:
          summary: "A guest has been down for {{ $value | humanizeDuration }}. See gangway vm list."
      - alert: GangwayMoveUnsettled
        expr: gangway_unsettled_guests > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The moves of {{ $value }} domains wait for you. gangway vm list gives the command."
      - alert: GangwayGuestsUnknown
        expr: gangway_guests{state="unknown"} > 0 or (gangway_host_up == 1 and gangway_host_guests_unknown == 1)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Nobody can tell whether some guests run. See gangway vm list and gangway host list."
      - alert: GangwayGuestRunsTwice
        expr: gangway_doubled_guests > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} domains run on two hosts. See gangway vm list."
      - alert: GangwayDiskFailed
        expr: gangway_host_disk_failed > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The vault's disk on {{ $labels.host }} returns errors or hangs. See its log."
      - alert: GangwayVaultDiskLow
        expr: gangway_host_disk_free_bytes < 0.1 * gangway_host_memory_bytes
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.host }} has little room for its vault. Free some disk space there."
      - alert: GangwayDrainStalled
        expr: >-
          gangway_drain_info{state="running"}
          and on (drain) gangway_drain_elapsed_seconds > 600
          and on (drain) changes(gangway_drain_guests{state="committed"}[10m]) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Drain {{ $labels.drain }} has moved no guest for ten minutes."
      - alert: GangwayGuestsRefused
        expr: gangway_drain_guests{state="refused"} > 0
        labels: {severity: warning}
        annotations:
          summary: "Drain {{ $labels.drain }} leaves {{ $value }} guests behind."
      - alert: GangwayPauseTooLong
        expr: gangway_drain_pauses_over_limit_total > 0
        labels: {severity: warning}
        annotations:
          summary: "Drain {{ $labels.drain }} has had {{ $value }} pauses that were too long."
      - alert: GangwayGuestThrottled
        expr: gangway_move_throttle_ratio > 0.5
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "Drain {{ $labels.drain }} slows {{ $labels.guest }} by {{ $value | humanizePercentage }}. Raise its cap, or drain with --max-slowdown."
      - alert: GangwayCertificateExpiring
        expr: gangway_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days."
