# Audits and disks of a fleet that runs for years

## The audit

**Problem.** It ran on one thread from index 0: about 9 days for a year of one log.

**Decision.** A window of up to 16 MiB is read in parallel, divided at its length prefixes, and then decoded, hashed and verified on all cores. One thread checks the order and joins the
subtrees, while the others prepare the next window. The check of a data directory's indexes takes the spans in parallel.

`--progress` stores the state before the last root-final record that has passed. Later records are read again, since a fork can replace them. The stored tree needs no trust
beyond the file's owner: the next anchor must extend it. The file names its copy, because a pass over one copy says nothing about another.

**Gain.** `measure_audits` of commit b63fe625, on a data directory of 7.7 million entries, with 32 cores at six times their capacity. The earlier audit is a release build, and the new one a test build.

| Audit | Wall, s | CPU, s |
|---|---|---|
| One thread | 29.1, 28.5, 27.3 | 8.5 to 9.2 |
| Parallel | 6.4, 7.7, 7.7 | 12.6 to 13.0 |
| With `--progress`, after 1% more entries | 0.27 | 0.22 |

| Rejected option | Why |
|---|---|
| Start threads at the store's own snapshots | An archive has none, and the audit must not trust them |
| Keep the progress in the audited copy | Whoever can alter the copy could then skip the altered part |
| Incremental by default | A default audit must find damage anywhere |

## Disks

**Problem.** Without an archive a validator grows by 230 GB a day. The only alert fired at 100 GB, half a day ahead, and `cluster init` could not set up an archive.

**Decision.** Two alerts divide the free space by its trend: 14 days ahead over 6 hours, and 24 hours ahead over one. They cover every cause, such as a failing archive or the indexes, and
survive a validator's restart, which a forecast inside the process would not. `cluster init --archive` writes each center's group, also for a center that is added later.

There is no default location. Only the operator knows a bucket, and a directory on the same disk stores the newest 32 GiB of each log twice, on the device that the receipts wait for.
A deployment without `--archive` gets a warning with its growth.
