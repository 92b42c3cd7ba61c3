# A rewrite found its room taken, and left its file short

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 777c8680.

**How it showed.** On a nearly full volume, `command > file` failed with `EDQUOT` if another program wrote in between. And a user who raced
rewrites on one mount against new files on another got further over the quota with each race.

**Cause.** A rewrite could take the volume back to the level at its truncation, plus a leeway, and only its own mount knew of that.

**What was tried.** Every truncation lent its room, at most a quota's worth, and its rewrite always got it back. One mount alone could then store twice the limit
(`rewrites-take-a-volume-over-its-quota`). Withholding the room of every truncation fails the cases of [truncations that free no room](truncation-frees-no-quota-until-close.md).

**Fix.** Room is either free or promised, and the call says which (`fs/src/quota.rs`).

- `O_TRUNC` keeps the room for the file, until that descriptor is closed. [An `fsync` changes nothing](synced-rewrite-finds-its-room-taken.md).
  Removing the file or some of its new bytes ends the promise, as does `truncate` from elsewhere on that mount (`promised-room-cannot-be-freed`).
  The reservation that tells the other mounts is stored by the transaction that commits the truncation.
- `ftruncate` and holes free it at once. The file may grow back by the old rule of the level and the leeway (`fs/src/quota/regrowth.rs`).
  Races between mounts can raise that level, so beyond twice the limit these calls keep their room too (`quota-evaded-by-racing-ftruncates`).

**Cost.** `server > huge.log` frees nothing for as long as the server runs. Before, the shell's close of a duplicate descriptor freed it. A reservation has a new form under a new key,
which earlier builds ignore. Overwrites are reserved too.

**Test.** `rewrite-finds-its-room-taken`, `rewrites-take-a-volume-over-its-quota`, `quota-evaded-by-racing-rewrites`, `quota-evaded-by-racing-ftruncates`, `quota-evaded-by-borrowing-again-and-again`,
and in `life_cycle/quotas.rs`, `the_room_of_a_truncated_file_is_not_given_out_twice`.

**Attacked.** These attacks were on the lending. Two mounts could each use the room of one file's old bytes, at different offsets, and so double it without end. That
[has a bound](close-fails-at-twice-the-quota.md) (`quota-evaded-by-merging-rewrites`). A rule about `fsync` emptied a file ([fixed](synced-truncation-leaves-a-file-empty.md)).

**Why no fix is possible** for `open-with-o-trunc-frees-no-quota` and `redirection-frees-no-quota`. They make the same calls as `rewrite-finds-its-room-taken`, up to another file's write, and need that write
to be accepted. The rewrite is then either refused, which loses data, or over the limit.
No bound on lending and no timer gets round that. With 1.6 quotas' worth of files emptied by `>`, `redirection-frees-no-quota` needs a new file of 0.8 to be accepted at once. With 1.5,
`quota-evaded-by-borrowing-again-and-again` needs one of 0.75 to be refused, at once and after 1.5 s. The rewrite wins, since its file has nothing else left.

Nor is a fix possible for `crash-takes-a-volume-over-its-quota`. After `ftruncate`, another file must get the room, and a crash must bring back the old bytes, or it would leave half a save.
The volume then holds both. The old bytes win, and the volume refuses growth until something is removed.

**Changed test.** Read by somebody else, `the_room_of_a_truncated_file_is_not_given_out_twice` is as strict about the limit, with the same bound and one more refusal. It no longer demands that a shell's `>` frees room, which did hold before and is now `redirection-frees-no-quota`.

**Attacked.** The present rule, by somebody else. Fifteen kinds of rewrite stayed whole while both mounts filled the volume, as did one whose truncation was made again after a stall. The room came back after a kill, a crash, or a removal or replacement on either mount.
But a suspended mount's reservation counted for nothing, while its promises lasted. Four stalls gave 40 MiB in a volume of 10 ([fixed](stalled-rewrites-take-a-volume-over-its-quota.md)).
