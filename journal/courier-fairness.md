# Fair order in bounded lists

Each of these lists was cut at a bound after a sort that one party could win. Each case has a test that failed first.

| List | Failure | Decision | Rejected |
|---|---|---|---|
| Needed images, oldest first | Two loads of 8 MiB filled a satellite, and one did beside a plan | Round-robin by set of valid signers; the plan is not charged | A cap of half: one team could not stage two images. A share per operator: a pair gets two by swapping signatures |
| Receipts for a connecting validator, by checkpoint | One satellite replaced a genuine receipt with a forged copy, or displaced it with 4,096 greater sizes | Round-robin by source; only identical receipts are duplicates | Verifying at each connection: any validator could occupy the gateway's thread |
| Receipts ahead of a validator's log, the 64 smallest | Public receipts displaced a private one during catch-up | 8,192, twice what a gateway repeats | Keeping the largest: signers choose sizes freely |
| Carried reports, by satellite number | Two satellites with 8 KiB links used the 128 KiB of every pass | Each pass starts at the next satellite | Smallest first: honest large links would starve |

A corrected clock also left future times in two records. Future pass times delayed a new command by up to 15 one-way
passes, and a future arrival time postponed flooding by the size of the step. Both are now corrected with the clock.

## Unmetered work of a peer

The test of a validator's flood once measured 0.52 of a core at the gateway, against a limit of 0.5 and a budget of 0.22 for its 6 s.
Only the handler and the poll were charged. Decryption, decoding and the rest of the iteration now are too, and ten runs measured
0.34 to 0.35. The remainder was not profiled; thread wake-ups are the likely cause.
