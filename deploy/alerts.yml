# Alert rules for Prometheus. Scrape every node, controllers too, as one job for each cluster.
# A "page" needs somebody now. A "ticket" can wait for the morning: the cluster is coping.
groups:
  - name: hawser-availability
    rules:
      - alert: HawserClusterDown
        # Every other rule needs a live node. A job is known for a cluster's by what it reported in the past week.
        expr: >
          count by (job) (last_over_time(hawser_ready[1w])) unless count by (job) (hawser_ready)
          or absent(hawser_ready) unless on () last_over_time(hawser_ready[1w])
        for: 1m
        labels: { severity: page }
        annotations:
          summary: No node of the cluster can be scraped
          action: Start the controllers and the brokers. If they run, mend Prometheus's way to their HTTP ports.
      - alert: HawserPartitionsOffline
        expr: max by (job) (hawser_cluster_partitions_offline) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} partitions are offline, and can be neither read nor written"
          action: "`hawser status` says which broker or disk each waits for."
      - alert: HawserPartitionsUnderMinIsr
        expr: max by (job) (hawser_cluster_partitions_under_min_isr) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} partitions are under min ISR, and refuse writes"
          action: "`hawser status` says which broker or disk each waits for."
      - alert: HawserNoActiveController
        expr: sum by (job) (hawser_active_controller) == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: No controller is active, so nothing can fail over and no broker can start
          action: Bring back a majority of the controllers. Their logs say what they wait for.
      - alert: HawserWrongClock
        expr: max by (job) (hawser_cluster_wrong_clocks) > 0
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} nodes' clocks differ from the others', and are ignored"
          action: "`hawser status` names the nodes. Repair their time synchronisation."
      - alert: HawserClocksLeapt
        expr: max by (job) (abs(hawser_cluster_clock_leap_seconds)) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The clocks show an outage of {{ $value }} s, by which retention runs late"
          action: "Set the clocks right. If they are right already, and the cluster was really down for that long, run `hawser trust-clocks`."
      - alert: HawserNodeNotReady
        expr: hawser_ready == 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} runs, and is not ready"
          action: GET /health on it shows the state of each role and each disk.

  - name: hawser-redundancy
    rules:
      - alert: HawserTransactionsInDoubt
        expr: max by (job) (hawser_cluster_transactions_in_doubt) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} transactions are in doubt after a loss, and read_committed consumers wait"
          action: Run `hawser transaction list`, and commit or abort each.
      - alert: HawserPartitionsUnderReplicated
        expr: max by (job) (hawser_cluster_partitions_under_replicated) > 0
        for: 30m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} partitions are under-replicated, and some have been for half an hour"
          action: Lost replicas are rebuilt automatically. `hawser status` says what holds that up.
      - alert: HawserPartitionsPoorlySpread
        expr: max by (job) (hawser_cluster_partitions_poorly_spread) > 0
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} partitions are in too few racks, and may refuse writes if one more is lost"
          action: Give every rack a live broker with free space. If controller.self_heal is off, run `hawser rebalance`.
      - alert: HawserBrokerDown
        expr: max by (job) (hawser_cluster_brokers{state="down"}) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} brokers are down"
          action: Start them again, or remove them if they are gone for good.
      - alert: HawserControllerMissing
        expr: max by (job) (hawser_cluster_controllers_missing) > 0
        for: 10m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} controllers are missing"
          action: Start them again, or repair their disks. If a majority is lost, nothing can fail over.
      - alert: HawserDiskOffline
        expr: hawser_disk_online == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.disk }} on {{ $labels.instance }} has failed, stalled or filled up"
          action: The broker's log says which. Replace it, and run `hawser disk open`.
      - alert: HawserDiskSlow
        expr: max by (job, broker, disk) (hawser_cluster_slow_disk_wait_seconds) > 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.disk }} on broker {{ $labels.broker }} is much slower than its peers: writes take {{ $value }} s"
          action: Its replicas have left their ISRs. If all of the broker's disks are slow, look at its CPU and network; otherwise replace the disk.
      - alert: HawserMoveStalled
        expr: max by (job) (hawser_cluster_moves_stalled) > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} moves are making no progress"
          action: "`hawser status` gives the reason for each."

  - name: hawser-capacity
    rules:
      - alert: HawserUploadsBehind
        expr: hawser_tier_upload_overdue_seconds > 600
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is {{ $value | humanizeDuration }} behind with its uploads, and its disks are filling"
          action: Its log has the object store's answer. `hawser node --check` tries the store.
      - alert: HawserTieredRecordsUnreadable
        expr: >
          rate(hawser_object_store_failures_total[5m]) > 0.1 * rate(hawser_object_store_requests_total[5m])
          or increase(hawser_object_store_corruptions_total[5m]) > 0
        for: 10m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} cannot read from the object store, so consumers of old records wait"
          action: Its log has the store's answer, and `hawser verify` names the objects that are lost.
      - alert: HawserDiskFilling
        expr: >
          hawser_disk_free_bytes / hawser_disk_size_bytes < 0.25
          and predict_linear(hawser_disk_free_bytes[1h], 6 * 3600) < 0
        for: 15m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.disk }} on {{ $labels.instance }} will be full within six hours"
          action: Shorten retention, or add disks or brokers.
      - alert: HawserCommitsSlow
        expr: >
          histogram_quantile(0.99,
            sum by (job, le) (rate(hawser_commit_wait_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: The p99 commit latency is {{ $value | humanizeDuration }}
          action: Look for a disk that stands out in hawser_disk_fsync_wait_seconds_bucket.
      - alert: HawserBrokerSaturated
        expr: rate(hawser_broker_step_microseconds_total[5m]) / 1e6 > 0.8
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: The broker's state machine thread on {{ $labels.instance }} is nearly always busy
          action: Add brokers, or have producers send larger batches.
      - alert: HawserCertificateExpiring
        expr: hawser_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.setting }} on {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"
          action: Replace its file. If that has been done, the node's log says why it keeps the old one.
      - alert: HawserTokenKeysUnavailable
        expr: rate(hawser_jwks_fetches_failed_total[3m]) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} cannot fetch oauth.jwks_url"
          action: Restart no node until it can, since a restarted node admits no token. The node's log has the cause.
      - alert: HawserConnectionsRefused
        expr: rate(hawser_client_connections_refused_total[5m]) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is refusing client connections"
          action: Its log names the limit to raise.
      - alert: HawserGroupFallingBehind
        # By group and not by instance, so that it carries on when the coordinator changes.
        expr: >
          max by (job, group, topic) (hawser_group_lag_records) > 100000
          and deriv(max by (job, group, topic) (hawser_group_lag_records)[15m:1m]) > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.group }} has a lag of {{ $value | humanize }} in {{ $labels.topic }}, and it is growing"
          action: "`hawser group describe` shows which partitions, and who reads them."
      - alert: HawserGroupRebalancing
        expr: sum by (job, group) (increase(hawser_group_rebalances_total[10m])) > 3
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.group }} keeps rebalancing"
          action: "`hawser group describe` names the last reason and its member, and the coordinator's log has the others."
      - alert: HawserGroupLagUnknown
        expr: >
          max by (job, group, topic) (hawser_group_partitions_unmeasured) > 0
          and on (job, group) max by (job, group) (hawser_group_members) > 0
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "The lag of {{ $labels.group }} is unknown in {{ $value }} partitions of {{ $labels.topic }}"
          action: "`hawser group describe` shows where it has committed nothing. Its consumer may be stuck."
      - alert: HawserMirrorInTrouble
        expr: max by (job, mirror) (hawser_mirror_troubles) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The mirror {{ $labels.mirror }} does not copy all that it should"
          action: "`hawser mirror status` says why. A failover would lack what is not copied."
      - alert: HawserMirrorBehind
        expr: max by (job, mirror) (hawser_mirror_lag_seconds) > 60
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "The mirror {{ $labels.mirror }} is {{ $value | humanizeDuration }} behind its source"
          action: "`hawser mirror status` shows which topics, and whether it is paused."
