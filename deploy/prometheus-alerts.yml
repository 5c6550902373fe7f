# Alert rules for the metrics of `orbital serve`, scraped under the job name "orbital".
# The external label docs_url is the address at which you publish docs/.
groups:
  - name: orbital
    rules:
      - alert: OrbitalServerDown
        expr: up{job="orbital"} == 0 or absent(up{job="orbital"})
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "The metrics server does not answer, so no other alert can fire."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#a-center-fails'
      - alert: OrbitalRootLag
        # About twice the p99 wait of the reference plan. `orbital plan inspect` prints the wait of yours.
        expr: orbital_center_root_lag_seconds > 14 * 3600
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Center {{ $labels.center }} has entries that the root has not finalized for 14 hours."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#the-quorum-is-at-risk'
      - alert: OrbitalFork
        expr: orbital_forks_pending > 0 or orbital_validator_forked == 1
        labels: { severity: critical }
        annotations:
          summary: "A center has forked. Move its clients, and replace its validators."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#a-center-fails'
      - alert: OrbitalEntriesUnavailable
        expr: orbital_center_unavailable_entries > 0
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "The root has anchored entries of center {{ $labels.center }} that its validators do not serve."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#a-center-fails'
      - alert: OrbitalEntriesUnknown
        expr: orbital_center_accepting == 1 unless (orbital_center_root_lag_seconds and orbital_center_unavailable_entries)
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "Entries of center {{ $labels.center }} cannot be read, so alerts about them may be missing."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#a-center-fails'
      - alert: OrbitalMirrorLag
        expr: orbital_center_mirror_up unless orbital_center_mirror_lag_seconds <= 5 unless on (center) orbital_center_maintenance == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "No other center is within 5 s of the log of center {{ $labels.center }}."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#a-center-fails'
      - alert: OrbitalMirrorDelaysAnchors
        expr: orbital_center_mirror_anchor_wait_seconds > 10
        labels: { severity: critical }
        annotations:
          summary: "The mirror of center {{ $labels.center }} has lacked a due anchor for {{ $value }} s."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#a-center-fails'
      - alert: OrbitalAnchorNotMirrored
        expr: orbital_center_unmirrored_anchored_entries > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Center {{ $labels.center }} has anchored {{ $value }} entries that no other center is known to hold."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#a-center-fails'
      - alert: OrbitalCenterStopped
        expr: orbital_center_accepting == 0 unless on (center) orbital_center_maintenance == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Center {{ $labels.center }} cannot acknowledge entries."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#a-center-fails'
      - alert: OrbitalValidatorDown
        expr: (orbital_center_ready_validators or orbital_center_answering_validators) < orbital_center_validators unless on (center) orbital_center_maintenance == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Center {{ $labels.center }} has only {{ $value }} working validators."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#a-center-fails'
      - alert: OrbitalGatewayDown
        expr: orbital_gateway_up == 0 unless on (center) orbital_center_maintenance == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The gateway of center {{ $labels.center }} does not answer."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#a-station-fails'
      - alert: OrbitalEndorserAbsent
        expr: orbital_center_endorsement_missing > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Center {{ $labels.center }} does not endorse anchors, so hazardous commands can wait twice as long."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#a-center-fails'
      - alert: OrbitalEndorsementOmitted
        expr: orbital_gateway_omitting_proposer > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Proposer {{ $value }} omits the endorsements of center {{ $labels.center }}, so hazardous commands wait twice as long."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#a-center-fails'
      - alert: OrbitalBlobMissing
        # Without a WAN, a gateway can also be waiting for a copy that satellites carry.
        expr: orbital_gateway_missing_blobs > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "The gateway of center {{ $labels.center }} lacks a software image or contact plan. Upload it again."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#a-center-fails'
      - alert: OrbitalPlanEnding
        expr: orbital_gateway_plan_remaining_seconds < 48 * 3600
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The contact plan of center {{ $labels.center }} ends within two days. Check the planner service, or run `orbital plan update`."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#the-planner-needs-attention'
      - alert: OrbitalCommandHeld
        expr: orbital_commands_held > 0
        labels: { severity: critical }
        annotations:
          summary: "A hazardous command waits on satellite {{ $labels.satellite }} for a confirmation."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#a-burn-is-held'
      - alert: OrbitalApprovalPending
        expr: orbital_commands_awaiting_approval > 0 unless orbital_commands_approval_due > 0
        for: 2h
        labels: { severity: warning }
        annotations:
          summary: "A hazardous command for satellite {{ $labels.satellite }} awaits approval."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#a-burn-awaits-approval'
      - alert: OrbitalApprovalDue
        expr: orbital_commands_approval_due > 0
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "A hazardous command for satellite {{ $labels.satellite }} needs its approval now."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#a-burn-awaits-approval'
      - alert: OrbitalCommandAtRisk
        # The planner service has booked what it can within this time.
        expr: orbital_commands_at_risk > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "A hazardous command for satellite {{ $labels.satellite }} is less than 90% likely to start in time."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#a-burn-may-be-late'
      - alert: OrbitalCancellationAtRisk
        expr: orbital_cancellations_at_risk > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "A cancellation or replacement is not expected on satellite {{ $labels.satellite }} before its command starts."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#a-cancellation-may-be-late'
      - alert: OrbitalCommandOverdue
        expr: orbital_commands_overdue > 0
        labels: { severity: critical }
        annotations:
          summary: "A hazardous command for satellite {{ $labels.satellite }} is past its time, and is not known to be on board."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#a-burn-is-overdue-or-was-missed'
      - alert: OrbitalCommandMissed
        expr: orbital_commands_missed > 0
        labels: { severity: critical }
        annotations:
          summary: "Satellite {{ $labels.satellite }} has reported that a hazardous command did not start in time."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#a-burn-is-overdue-or-was-missed'
      - alert: OrbitalCommandsUnknown
        # After its start, a server has no command metric until it has read the logs once.
        expr: orbital_commands_unread_centers > 0 or (orbital_root_height unless orbital_commands_unread_centers)
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The commands of a center cannot be read, so alerts about them may be missing."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#a-center-fails'
      - alert: OrbitalPlannerDown
        # A standby takes over within 2 minutes after the lease has expired. The metric vanishes if governance voids the heartbeats.
        expr: >-
          orbital_planner_active == 0
          or ((max_over_time(orbital_planner_active[1d]) unless orbital_planner_active) and on (job, instance) orbital_gateway_plan_remaining_seconds)
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "No planner is active. The fleet flies its last plan, and no lost pass is replaced."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#the-planner-needs-attention'
      - alert: OrbitalPlannerWithoutStandby
        expr: orbital_planner_instances == 1
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "Only one instance of the planner service runs."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#the-planner-needs-attention'
      - alert: OrbitalPlannerInputInvalid
        expr: orbital_planner_input_error == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.planner }} refuses its input files. `orbital plan status` has the cause."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#the-planner-needs-attention'
      - alert: OrbitalPlannerFailing
        expr: orbital_planner_cycle_error == 1
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "The planning cycles of {{ $labels.planner }} fail. `orbital plan status` has the cause."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#the-planner-needs-attention'
      - alert: OrbitalBookingsFailing
        expr: orbital_planner_failed_endpoints > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} stations take no bookings. `orbital plan status` names them."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#the-planner-needs-attention'
      - alert: OrbitalElementsOld
        expr: orbital_planner_element_age_seconds > 7 * 86400
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.planner }} predicts passes from elements that are over a week old."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#the-planner-needs-attention'
      - alert: OrbitalClockOffset
        # A timed command with the default tolerance cannot start at an offset above 60 s.
        expr: orbital_gateway_max_clock_offset_seconds > 30
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A satellite's clock differs from that of center {{ $labels.center }}. Run `orbital command clocks`."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#a-satellite-reports-a-fault'
      - alert: OrbitalOutcomeGap
        # A pass can end between a head and its links, which then arrive in the next one.
        expr: max by (satellite) (orbital_outcome_chain_missing_links) > 0
        for: 12h
        labels: { severity: critical }
        annotations:
          summary: "Satellite {{ $labels.satellite }} has signed {{ $value }} outcomes that have not reached a gateway. Run `orbital command history`."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#a-satellite-reports-a-fault'
      - alert: OrbitalOutcomeChainBroken
        expr: max by (satellite) (orbital_outcome_chain_branches + orbital_outcome_chain_lost_disks) > 0
        labels: { severity: critical }
        annotations:
          summary: "Satellite {{ $labels.satellite }} has started from an old or empty disk, and may have run commands that no log shows."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#a-satellite-reports-a-fault'
      - alert: OrbitalOutcomeBacklog
        # At about 2,000 links of one operator and class, the satellite postpones further commands of that kind.
        expr: max by (satellite) (orbital_outcome_chain_unproven_links) > 1000
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "Satellite {{ $labels.satellite }} keeps {{ $value }} outcomes that are not root-final at two centers."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#a-satellite-reports-a-fault'
      - alert: OrbitalSatelliteSilent
        # One miss is often chance, and a pass that has drifted can still be heard.
        expr: orbital_satellite_silent == 1 unless orbital_satellite_down == 1
        for: 15m
        labels: { severity: info }
        annotations:
          summary: "Satellite {{ $labels.satellite }} missed its last planned pass. Its commands may be late."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#a-satellite-is-silent'
      - alert: OrbitalSatelliteDown
        expr: orbital_satellite_down == 1 unless orbital_satellite_declared_outage == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Satellite {{ $labels.satellite }} keeps missing its passes. No command reaches it from the ground."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#a-satellite-is-silent'
      - alert: OrbitalStationSilent
        expr: orbital_station_silent == 1 unless orbital_station_down == 1 unless on (center) orbital_center_maintenance == 1
        for: 15m
        labels: { severity: info }
        annotations:
          summary: "The station of center {{ $labels.center }} has heard no satellite since a missed pass."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#a-station-fails'
      - alert: OrbitalStationDown
        expr: orbital_station_down == 1 unless orbital_station_declared_outage == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The passes of center {{ $labels.center }} fail. Call the station, and declare the outage."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#a-station-fails'
      - alert: OrbitalStationMissesPasses
        expr: orbital_station_failed_passes / (orbital_station_observed_passes >= 20) > 0.2
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "Over a fifth of the last 3 days' passes of center {{ $labels.center }} have failed."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#a-station-fails'
      - alert: OrbitalQuorumAtRisk
        expr: orbital_root_voting_satellites < orbital_root_quorum_size unless orbital_root_quorum_lost == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Only {{ $value }} satellites answer and vote. Hazardous commands wait unless a silent one returns."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#the-quorum-is-at-risk'
      - alert: OrbitalQuorumLost
        expr: orbital_root_quorum_lost == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No hazardous command can become root-final. Run `orbital plan status`."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#the-quorum-is-at-risk'
      - alert: OrbitalQuorumUnknown
        # A new fleet needs a sweep to hear from every satellite.
        expr: orbital_root_unknown_satellites > 0 unless orbital_root_quorum_lost
        for: 6h
        labels: { severity: warning }
        annotations:
          summary: "No gateway reports the last pass of {{ $value }} satellites, so the quorum is unknown."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#the-quorum-is-at-risk'
      - alert: OrbitalQuorumMargin
        # A satellite that missed a pass by chance is heard again within 6 hours.
        # In a fleet of fewer than 13, the margin is below 4 even while all vote.
        expr: >-
          max(orbital_root_voting_satellites) - max(orbital_root_quorum_size) < 4
          and max(orbital_root_voting_satellites) < max(orbital_root_satellites)
        for: 6h
        labels: { severity: warning }
        annotations:
          summary: "Few satellites vote beyond the quorum. Retire dead ones while a quorum remains."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#the-quorum-is-at-risk'
      - alert: OrbitalScrubError
        # The count restarts at 0, and the first sample after a start can already show errors.
        expr: >-
          increase(orbital_validator_scrub_errors[1h]) > 0
          or (orbital_validator_scrub_errors > 0 and orbital_validator_uptime_seconds < 3600)
          or (max_over_time(orbital_validator_scrub_errors[1h]) > 0 unless last_over_time(orbital_validator_scrub_errors[10m] offset 1h))
        labels: { severity: warning }
        annotations:
          summary: "Validator {{ $labels.validator }} of center {{ $labels.center }} found corrupt data on its disk."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#a-center-fails'
      - alert: OrbitalArchiveFailing
        # A validator has no series while it restarts or misses a poll. Without last_over_time, that would reset `for`.
        expr: last_over_time(orbital_validator_archive_failing[5m]) == 1 unless last_over_time(orbital_validator_archive_unmarked[5m]) == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Validator {{ $labels.validator }} of center {{ $labels.center }} cannot use its archive. Its log has the cause."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#a-center-fails'
      - alert: OrbitalArchiveUnmounted
        expr: last_over_time(orbital_validator_archive_unmarked[5m]) == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The archive of validator {{ $labels.validator }} of center {{ $labels.center }} is not mounted, or needs `orbital store init`."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#a-center-fails'
      - alert: OrbitalValidatorIncomplete
        expr: last_over_time(orbital_validator_incomplete[5m]) == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Validator {{ $labels.validator }} of center {{ $labels.center }} may lack entries on its disk or in its archive."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#a-center-fails'
      - alert: OrbitalDiskFilling
        # The days until the disk is full, at the rate of the last 6 hours. Two weeks suffice to set up an archive.
        expr: >-
          last_over_time(orbital_validator_available_disk_bytes[5m]) / 86400
          / (-deriv(orbital_validator_available_disk_bytes[6h]) > 0) < 14
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "The disk of validator {{ $labels.validator }} of center {{ $labels.center }} will be full in {{ $value | humanize }} days."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#a-center-fails'
      - alert: OrbitalDiskFillingFast
        # The hours until the disk is full, at the rate of the last hour.
        expr: >-
          last_over_time(orbital_validator_available_disk_bytes[5m]) / 3600
          / (-deriv(orbital_validator_available_disk_bytes[1h]) > 0) < 24
        for: 15m
        labels: { severity: critical }
        annotations:
          summary: "The disk of validator {{ $labels.validator }} of center {{ $labels.center }} will be full in {{ $value | humanize }} hours."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#a-center-fails'
      - alert: OrbitalDiskLow
        # One day at 20,000 entries/s.
        expr: last_over_time(orbital_validator_available_disk_bytes[5m]) < 100e9
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Validator {{ $labels.validator }} of center {{ $labels.center }} has under 100 GB of disk left."
          runbook_url: '{{ or $externalLabels.docs_url "docs" }}/runbook.md#a-center-fails'
