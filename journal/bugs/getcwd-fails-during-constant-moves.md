# `getcwd` failed while another mount moved the directory without a pause

**Found by** the attack on [an earlier fix](constant-moves-starve-calls-in-a-directory.md), which had caused it.

**How it showed.** Another mount kept moving a directory, and made a new one at each name that it left. `getcwd` in the moved one gave `ENOENT`.

**Cause.** A node that moves have outrun is put in a parent that its directory has just left. If another inode had its name there, it [arrived without one](getcwd-fails-after-quick-moves.md).

**Fix.** It takes that former name all the same, unless the kernel may have the other inode there (`Namespace::may_take_name`). The path is then one that the directory had during the call, as where the name stays vacant.
Such a name is not cached, so no lookup is misled by it.

**Cost.** None. Fewer tries are outrun.

**What is left.** If a program on this mount uses the new owner of the name, the kernel drops the moved node from it, and `getcwd` fails until the next call in the directory. That is so after any move, as `semantics.md` says.
If the places that it leaves are removed at once, there is no parent to put it in (`getcwd-fails-as-its-former-parents-are-removed`).

**Test.** `getcwd-fails-during-constant-moves`.

**Attacked.** Two threads looked up each former path that `getcwd` gave, and created files there, while directories and links took those names. None was led to the moved directory.
