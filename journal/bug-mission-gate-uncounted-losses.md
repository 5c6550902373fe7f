# The mission gate lost digests, telecommands and telemetry without a count

**Found by** an independent tester (a model), in seven forms:

| Trigger | Loss | Cause |
|---|---|---|
| Two gates start together | One queue was never resumed | A gate's scan locked the other queue for a moment, and the second gate took that for its owner |
| A gate starts while its predecessor still stops | That queue was never resumed | Queues were scanned only at a start |
| A write of the queue fails | Packets were passed on without a digest | The wait for the sync discarded its error together with its timeout |
| SIGTERM on a full disk | Thousands of digests and a telecommand | The stop returned its timeout and dropped what memory held |
| A padded datagram and a TCP output | The datagram | It never reached the code that counts |
| Nothing listens at a UDP output | Every packet | An unconnected socket receives no ICMP error; it is connected now |
| A TCP consumer pauses for 25 s | What the gate's socket buffer held | `TCP_USER_TIMEOUT` also ends a connection with a zero window, and a packet counted as delivered once it was written |

**Fix.** Every exit takes one path: a failure stops the ports as SIGTERM does, and if the last sync fails, `salvage_unsynced_input` logs the unsynced
digests directly and counts the rest. Telecommands are reported as failed instead, since one without a synced record could reach two logs. Starts take a lock on
the directory of queues. That lock and an event for leftover queues were the first fix, and missed the predecessor's queue, which is locked at the start. A running
gate therefore takes over every unfinished queue of its center. Waiting for the predecessor instead would have kept the ports closed for up to 30 s.

A TCP packet is delivered when `TCP_INFO` shows its acknowledgement, which stays readable after a reset. Dropping the user timeout alone would have left a dead
consumer connected for the kernel's 15 minutes of retransmissions, so the gate applies the same 25 s itself, only to a peer that owes an answer.

**Cost.** One `getsockopt` per 20 ms for each consumer with unacknowledged data, in the only `unsafe` block of the crate. A start opens its queue twice. A stop on a failed
disk can take 10 s longer. Salvaged digests are not followed to root finality, and precede older ones that are still on the disk. No format changes.

**Tests.** `take_over_queue_of_gate_that_ends_after_start`, `log_digests_and_report_telecommand_when_queue_cannot_be_written`, `count_lost_digests_when_queue_and_center_fail` and
`count_padded_datagram_that_tcp_output_cannot_carry` on real processes; `resume_queue_that_concurrent_start_is_scanning`,
`count_datagrams_that_host_of_output_refuses`, `count_packets_in_socket_buffer_when_consumer_resets_connection` and `keep_consumer_that_pauses_for_longer_than_peer_timeout` in `orbital-mission-gate`.
