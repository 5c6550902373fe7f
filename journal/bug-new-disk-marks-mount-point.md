# The first start on a new disk takes an empty mount point for the archive

**Found by** an independent tester (a model), by reading. A test on real processes confirmed it.

**Symptom.** A validator starts with an empty data directory while its archive, whose location is the mount point itself, is unmounted. It creates the marker there, and then treats that directory as its archive.
After the mount, the real archive lacks what was released meanwhile, until the archiver's pass has fetched it from peers. The copy below the mount point remains.

**Cause.** The only record that the location has been used was on the lost disk.

**Fix.** The root head is a record that outlives the disk. A new disk stores its origin once: from its first head after genesis, or when a gateway or a quorum confirms genesis.
If an epoch that lists its key has an anchor by then, an earlier disk may have archived. The validator then follows the rule for restored disks, and marks only a directory that has its objects or a marker.
The archiver waits for that decision. At first only a quorum counted, so a lone mirror archived nothing before the first block, as `archive_governance_operations_of_the_mirrored_center` showed.

**Wrong guess.** This option was first rejected because a validator that starts late with a new archive has the same inputs. It does, but it loses nothing: it releases no segment, and its log names the file to create.

| Rejected option | Why |
|---|---|
| Only the operator creates the marker | It is sound, but every validator that is set up by the released manual would archive nothing |
| No marker on the root or data file system | Valid archives are there too |
| A record beside the key file | That directory can be write-protected, or on the lost disk |

**Cost.** Whoever gives a new disk a new archive directory after the first anchor must create `orbital-archive`. One more state store, `disk-origin`.

**Extended.** The guess failed before a key's first anchor, so [further evidence decides now](archive-marker.md).
