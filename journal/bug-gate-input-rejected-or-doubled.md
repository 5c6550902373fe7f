# A mission gate rejected or doubled valid input

**Found by** an independent tester (a model). 

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The packets behind an encapsulation packet were lost | An unknown version made the rest of the frame one fragment | The extractor reads its length, and omits idle ones and zero fill | `continue_behind_encapsulation_packets_and_zero_fill_at_any_frame_size` |
| After a reconnection, copied frames were logged twice and gaps not reported | The channels' state was per connection | It is per host, as for UDP | `drop_copies_and_report_gap_across_connections_of_one_host` |
| Over 4 MiB of telecommands without a pause were all rejected | Only a read that ended with a packet released any | Beyond that size, a packet is released once 32 whole ones follow it | `release_every_command_of_a_stream_whose_reads_never_end_with_a_packet` |

**A regression,** found by a second tester (a model): two simultaneous connections of one host shared that state, and destroyed each other's packets. A connection that starts beside another now continues with a copy
(`keep_streams_of_simultaneous_connections_apart`).
A third tester found that the copy replaced the host's state even for an empty connection, which lost or doubled packets at the next reconnection. A connection now takes its state at its first frame, the host follows the last frame,
and copies are dropped across its connections (`continue_packet_after_a_connection_without_frames_of_its_channel`, `drop_copies_between_open_connections_whichever_is_ahead`).
A fourth found two losses in that: the state must be per virtual channel, and a copied frame can complete a packet that a gap has cut in the other connection (`take_packet_from_one_connection_that_a_gap_has_cut_in_another`).

**Cost.** A packet that a disconnection cuts off is reported at the host's next frame, or at the stop.
