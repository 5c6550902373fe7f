# `host install` skipped a satellite's data

**Found by** an independent tester (a model). With `lost+found` in `data/`, it succeeded without the vote record, and no repetition installed it.

**Cause.** Any name counted as data, and a rename cannot replace a mount point.

**Fix.** `is_provisioned` ignores `lost+found`. The files are staged inside `data/` before the marker is removed, and then moved.

**Cost.** None.

**Test.** `python/tests/test_package.py` installs beside `lost+found`.
