# Only a command starts an archive directory

**Problem.** An unmounted mount point and a new, empty directory are the same input. Three fixes had guessed between them from the state of the data directory
([upgrade](bug-upgrade-marks-mount-point.md), [restore](bug-restore-marks-mount-point.md), [new disk](bug-new-disk-marks-mount-point.md)), and the first use still guessed wrong.
A backup had no check: it created missing parents on the local disk, also for `host:/path`, and reported the copy as intact.

**Decision.** `orbital store init` writes the marker, and a validator never starts an archive. That removes the state store `archive-path` and the archiver's wait for the disk's origin.
A directory with objects of a known epoch gets the marker, which keeps earlier archives and backups working. A start no longer touches the archive, so a missing
directory is an alert instead of a failed start.

A backup is itself an explicit command, and scripts start one in a new directory. So it may write the marker, with a warning, unless the data directory
records an earlier backup at that path. It creates no parent, and no name that looks like a remote location.

| Rejected option | Why |
|---|---|
| Upload to an unmarked directory, and release nothing | It fills the disk below the mount point |
| Require `store init` before each new backup | It breaks every script that uses a dated directory |
| Refuse only missing parents | It misses a location that is the mount point, or directly below it |
| Read `/etc/fstab` | Mount units, automounts and containers are not in it |

**Limit.** The first backup to an unmounted mount point, or to a directory directly below it, only warns. So does one from a write-protected data directory.

**Cost.** One command per new archive directory.
