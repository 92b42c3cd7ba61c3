# A truncation through a descriptor freed no room until its commit

**Found by** the first hunt, at ae38934.

**How it showed.** A program emptied its log with `ftruncate` and kept it open. Writes to other files still failed with `EDQUOT`.

**Cause.** The truncation is only staged, and the tallies count what is committed. The same goes for holes and for `O_TRUNC`.

**What was tried.** Three fixes committed the removal early, and were undone. A truncation often begins a save, which was then seen half done, and left so by a crash.

| When it was committed | What that broke |
| --- | --- |
| At once, if it was large | Any large save (`quota-empties-a-file-rewritten-by-ftruncate`). Small removals still freed nothing. |
| After 0.4 s, unless the file had been filled again | Any slow save (`quota-commits-a-slow-save`) |
| After 0.4 s, and only if room was short | A slow save on a nearly full volume (`full-quota-commits-a-slow-save`) |

**Fix.** A file counts as what its commit would leave, so its charge can be negative (`fs/src/quota/charges.rs`). Nothing is committed. Other mounts hear of it
through a reservation 0.1 s later. The file gives that room up, and must ask for it to grow back. `O_TRUNC` [keeps it](rewrite-finds-its-room-taken.md), so `open-with-o-trunc-frees-no-quota` is open.

**Cost.** A crash before the commit brings the old bytes back, which can leave the volume over its limit. A truncation that stays staged for 0.1 s costs up to two small PUTs.

**Test.** `truncation-frees-no-quota-until-close`, `small-truncations-free-no-quota`, `burst-outruns-withheld-room`, the three
cases in the table, and in `life_cycle/quotas.rs`, `ftruncate_frees_its_room_and_a_crash_leaves_the_old_bytes`.

**Attacked.** The cases were run again, and held. After random truncations, holes and writes, `df` on both mounts agreed with the files, unless the volume was over its limit. What the rule costs is [listed there](rewrite-finds-its-room-taken.md).
