# A wrong PIN reached the token many times

**Found by** an independent tester (a model). A reload of `serve` sent it once a second, and the systemd unit ten times.

**Cause.** A rejection was remembered only by one open key, and the exit code was that of any failure.

**Fix.** A process remembers each rejected PIN per token. It then exits 77 on failure, which the unit does not restart.

**Cost.** A process must restart if the token is given that PIN later.

**Test.** `test_send_wrong_pin_once_and_prevent_restart` in `python/tests/test_keys.py`.
