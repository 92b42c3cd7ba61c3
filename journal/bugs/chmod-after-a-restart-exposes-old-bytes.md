# A `chmod` after a restart exposed overwritten bytes

**Found by** a tester who was checking the promises, at f13bc70f.

**How it showed.** A kill under `--restart` took a rewrite. Its program's `fchmod` and `futimens` then succeeded on the old bytes.

**Cause.** A change of attributes looked only at what was staged, and an heir has nothing staged.

**Fix.** A change of mode, owner or capabilities that grants anything consults [the record of losses](../no-success-on-a-loss.md), as a rename does. The writer's choice of a time fails for as long as its close would.

**Cost.** `chmod -R` and `chown -R` give `EIO` for such a file until it is synced, written afresh or removed.

**Tests.** `chmod-after-a-restart-exposes-old-bytes`.
