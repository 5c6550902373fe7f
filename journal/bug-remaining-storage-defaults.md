# Four defaults left too few copies, filled a disk or deleted an index

**Found by** a model that compiled the known limits. None was run on to a loss.

| Default | Fix | Cost | Test |
|---|---|---|---|
| Five archives deleted their full copies once those five had shards. The loss of three then lost the part, where seven shards survive the loss of four | A full copy goes only once every archive has a shard, and a quorum's match. One with another header keeps its full copy | While a validator or archive is down, the others grow by 4/3 of a copy instead of 1/3. A faulty one can cause that too | `keep_full_copies_until_all_archives_hold_their_shards` |
| A deployment with a WAN and no archive got a warning, and each validator grew by 230 GB a day | `cluster init` with `--public-keys` and a remote host needs `--archive` or `--no-archive` | A script that creates such a fleet needs one of them. Test clusters, with generated keys or on loopback, keep the warning | `require_an_archive_for_a_deployment_with_a_wan` |
| The first archive or backup went below an unmounted mount point on a third local file system, such as `/srv` | A marker is created only where no mount point can hide: at the root of a mounted file system or in a new directory there, on a network file system, or beside another archive | The first use of an existing subdirectory of a second local disk needs `store init`, as the error says | `start_no_archive_in_a_possible_mount_point_on_a_third_file_system` |
| `serve` deleted the search index beyond 8 billion entries per center, however large its disk | Without `--search-archive` and `--search-entry-count`, it deletes only while less than a quarter of the disk is free | The index takes up to three quarters of its disk. A search by digest reads more blocks | `delete_no_indexed_entry_by_default_while_the_disk_has_room`, which covers the rule only |

| Rejected | Why |
|---|---|
| Keep full copies in only some archives while a shard is missing | To survive four losses, five of six must keep theirs |
| Create markers only in `store init` | [Tried before](archive-marker.md): it breaks every documented setup |
| Never delete search blocks | They grow by 135 GB a day for six centers, and a new server would find no recent entry until it had indexed the whole history |

**Limits.** A cluster on loopback addresses may still start an archive anywhere outside `/mnt` and `/media`. The rule for network file systems has no test, since a test cannot mount one.

## Still open: anchors without a mirror

If both mirrors are down for 15 s, or behind for an hour, an anchor makes entries root-final that only one center holds. The commit "Try periodic anchors that wait for a mirror without a timeout" lifts the wait only for a hazardous command or a closing entry, and the next one removes it.

| Simulated, one seed: both mirrors of a center are down for 24 hours | Telemetry's wait for root finality, p50; p99, h | With that commit |
|---|---|---|
| That center issues burns | 8.07; 26.87 | 8.07; 26.87 |
| It issues none meanwhile | 8.05; 26.88 | 8.53; 26.88 |

It does not close the gap. A burn must become root-final without a WAN, and its anchor covers every earlier entry, which no pass can carry. Without a burn the same entries are lost with the center, only as ground-final ones, and until then no anchor protects them from a rewrite.
Counting an archive as the second copy was not built: a validator cannot tell whether its archive would survive the center. `anchor_no_unmirrored_entry_while_both_mirrors_are_behind` is expected to fail.
