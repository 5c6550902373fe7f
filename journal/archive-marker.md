# Telling a new archive directory from an unmounted mount point

**Problem.** The two are the same input: an empty directory. Three fixes had guessed between them from the state of the data directory
([upgrade](bug-upgrade-marks-mount-point.md), [restore](bug-restore-marks-mount-point.md), [new disk](bug-new-disk-marks-mount-point.md)). The first use still guessed wrong,
and so did a new disk before its key's first anchor. A backup had no check: it created missing parents on the local disk, also for `host:/path`, and reported the copy as intact.

**First decision, withdrawn.** Only `orbital store init` wrote the marker (5e733be0). That is sound, and it removed the guesses. But a validator that was set up by the released
manual archived nothing, as two acceptance scripts showed. A backup kept its guess, so its first run to an unmounted share only warned.

**Decision.** Use the evidence outside the directory. A directory is new only if none of these speaks against it:

| Evidence | Catches |
|---|---|
| The data directory's record of the path, and the root head's anchors of the key | every later use, as in the release |
| A record beside the key file | a new disk before the key's first anchor |
| `/etc/fstab` and the administrator's mount units | the first use, a first backup, and a mistaken `store init` |
| The path is on the device of the data directory or of the root, and its parent has no marker | the first use of a file system that is mounted by hand |
| The path is in `/mnt` or `/media`, on the root's device | the same, for a test cluster |

A mount is recognized by its device, because `ReadWritePaths=` binds an empty mount point to itself, and the kernel's table then lists it.
An automounted path needs no rule, since an access mounts it or fails. A backup creates no parent, and no name that looks like a remote location.

**Wrong guess.** `fstab` was first rejected because it is incomplete. It need not be complete: each source only adds refusals.

| Rejected option | Why |
|---|---|
| Upload to an unmarked directory, and release nothing | It fills the disk below the mount point |
| Require `store init` before each new backup | It breaks every script that uses a dated directory |
| Refuse only missing parents | It misses a location that is the mount point, or directly below it |

**The device.** The names `/mnt` and `/media` missed `/srv/nas`. The data's device alone misses it too if the data has its own disk, so the root's counts as well. A marker in the parent
admits dated directories after one `store init`, and existing copies are recognized by their objects. Validators on loopback addresses are exempt, because the released
manual backs such a cluster up to `./backup`, which no rule can tell from an empty mount point.

**Limit.** An unmounted mount point on a third file system, such as a partition `/srv`, looks like a directory of that disk. The copy is then on another file system than the data, though not on the
intended one. After the mount the marker is missing, so the alert fires and the next backup is refused.
