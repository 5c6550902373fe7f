# Over 8 MiB of open commands put validators into a redial loop

**Found by** an independent tester (a model), on real processes: 3,500 commands of 4 KB, and a restart of the gateway.

**Symptom.** The validators lost the connection 36 to 130 times a second, and the idle center used 2.0 cores instead of 0.09.

**Cause.** A new connection queued every open bundle at once. A full queue dropped the connection, and the next one got the same list.

**Fix.** Bundles wait in a queue per gateway, and leave as fast as the gateway reads. Each is queued once, however often the gateway asks. Other
messages go first, then cancellations, and authors take turns, so one principal's backlog delays no anchor and no other principal's command.

**Cost.** The backlog takes memory until it is sent, up to 512 MiB per gateway.

**Test.** `send_sixteen_megabytes_of_open_commands_on_one_connection` on real processes.
