# A truncation through a descriptor freed no room until the close

**How it showed.** A program emptied its log with `ftruncate` and kept it open. Writes to other files still failed with `EDQUOT`.

**Cause.** The truncation was only staged, and the tallies count what is committed. The same went for holes.

**Fix** (since [changed](small-truncations-free-no-quota.md)). Under a limit on bytes, an `ftruncate` or hole punch commits its file once the removals come to more than is left, or than a
thousandth of the quota (at least 1 MiB). A credit for staged removals would have been a way round the quota: write a file, truncate it
and never commit, write the next, and read them all from another mount. A rewrite with `O_TRUNC` is never committed for this reason, since
other mounts must not see it empty, and it needs its room again.

**Cost.** Under a quota, other mounts can see a large file empty while it is rewritten by `ftruncate` and `write`, as on a local disk.

**Test.** `truncation-frees-no-quota-until-close`, and `removals_free_room_on_every_mount_but_a_rewrite_stays_whole` in `life_cycle/quotas.rs`.

**Attacked.** Many small truncations and holes freed nothing, and a quick save by `ftruncate` and `write` was seen empty. Both are
[fixed](small-truncations-free-no-quota.md).
