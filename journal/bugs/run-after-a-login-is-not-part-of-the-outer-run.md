# A run after a login was not part of the outer run

**Found by** an independent hunt through e47d27c6.

**How it showed.** It warned that every close would wait, and followed its own `--defer-fsync`.

**Cause.** It knew an outer run by a variable, which a login clears.

**Fix.** It asks the daemon whether it is a member. The variable is gone.

**Test.** `run-after-a-login-is-not-part-of-the-outer-run`.
