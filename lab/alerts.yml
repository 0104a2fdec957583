# Prometheus alert rules for emulated guests. Load them beside packaging/alerts.yml.
groups:
  - name: gangway-emulated-guests
    rules:
      - alert: GangwayGuestsSlowToStart
        expr: gangway_guests{state=~"booting|restoring"} > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} guests are still {{ $labels.state }}. See their hosts' logs."
      - alert: GangwayImagesUnderReplicated
        expr: gangway_images_under_replicated > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} images have too few replicas on live hosts."
      - alert: GangwayImagesUnreachable
        expr: gangway_images_unreachable > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} images have no replica on a live host."
