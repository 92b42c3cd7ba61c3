# A rewrite found its room taken, and left its file short

**How it showed.** On a nearly full volume, `command > file` failed with `EDQUOT` if another program wrote in between. And a user who raced
rewrites on one mount against new files on another got further over the quota with each race.

**Cause.** A rewrite could take the volume back to the level at its truncation, plus a leeway, and only its own mount knew of that.

**Fix.** A file may always hold again what it held before a truncation, until that descriptor is closed, or [synced with room to spare](synced-truncation-leaves-a-file-empty.md). Its room is
lent to other files meanwhile, but at most a quota's worth (`fs/src/quota.rs`). A reservation says how much a mount's files may come back for, and
is stored by the same transaction that commits the truncation. The levels and leeways are gone.

**Why it cannot be exact.** If a truncation's room is anybody's at once, and its rewrite always fits, then the volume can hold both. To refuse the rewrite loses
data. To withhold the room would keep `server > huge.log` from freeing anything for as long as the server runs. So the limit gives, and by a bounded amount.

**Cost.** A volume can be left over its limit, and a user who sets out to can reach twice the limit. It then refuses all growth. If open files have lent more than a
whole quota, the rest counts as used. A reservation has a new form under a new key, which earlier builds ignore. Overwrites are now reserved as growth is.

**Attacked.** Two mounts could each use the room of one file's old bytes, at different offsets, and so double it without end. Neither can know that when it
writes. So a commit that adds more than its writes were admitted for is a conflict, if it would take the volume beyond twice its limit (`quota-evaded-by-merging-rewrites`).

**Test.** `rewrite-finds-its-room-taken`, `quota-evaded-by-racing-rewrites`, and for the bound, `quota-evaded-by-borrowing-again-and-again`.

**Attacked.** By somebody else. A rule about `fsync` emptied a file ([fixed](synced-truncation-leaves-a-file-empty.md)). Random truncations, holes, writes and closes on one
and two mounts reached 1.4 times the limit, and no close failed on one mount. Three things that held before this fix are open: `rewrites-take-a-volume-over-its-quota`,
`close-fails-at-twice-the-quota` and `lent-room-runs-out`. Withholding the room was tried, by charging what a file may come back for in `Account::charge_for` and
`charge_after_commit`. That keeps the limit and every rewrite. But it fails the four cases of [truncations that free no room](truncation-frees-no-quota-until-close.md), and a shell's `>`
then frees nothing until its command ends. No rule has all three: once the other file's write is accepted, the rewrite is either refused or over the limit.

**Why no fix is possible** for those three, while the cases that protect data hold. Each contradicts cases that hold:

- `rewrites-take-a-volume-over-its-quota`. `small-truncations-free-no-quota` needs the other file's write to be accepted, and `quota-evaded-by-borrowing-again-and-again` then needs the rewrite to be.
- `lent-room-runs-out`. If such truncations freed room without bound, and every one could be filled again, there would be no limit at all. The last of those cases needs both the rewrites and a limit.
- `close-fails-at-twice-the-quota`. Neither mount knows of the other's write, and neither leaves the file with more bytes than it had. To keep both without bound breaks `quota-evaded-by-merging-rewrites`.
  Refusing a rewrite that ends beyond the old size was considered. It would not help a file with holes, whose bytes can move within its size.
