# Small truncations freed no room, and large ones showed a save half done

**How it showed.** Eight files of 900 kB were emptied through descriptors that stayed open, and their room stayed taken. And under any quota,
another mount saw a file of 2 MB empty while it was saved with `ftruncate` and `write`, so a crash could have left it so.

**Cause.** A removal was committed at once if it was large, and otherwise not at all. Its size says neither whether the room is needed nor whether a rewrite follows.

**Fix** (since [changed](quota-commits-a-slow-save.md)). Every removal is committed after 0.4 s, unless the file has been filled again (`fs/src/quota/removals.rs`). A write that would be refused, and `df`,
wait for that commit, so the room is there for the next call. A large removal from a file with holes is still committed at once, since that file's own writes need the room.

`O_TRUNC` is left out (`open-with-o-trunc-frees-no-quota`, open). Other mounts must be able to read the old bytes until the program commits, which may be never.
If their room were given away too, a user could write a file, open it with `O_TRUNC`, write the next, and read them all from another mount.

**Cost.** Under a quota on bytes, a save by `ftruncate` that takes over 0.4 s is seen half done, whatever its size. `df` and a refused write can wait 0.4 s, or 3 s if the file's writer has stalled.

**Test.** `small-truncations-free-no-quota` and `quota-empties-a-file-rewritten-by-ftruncate`.

**Attacked.** A slow save was left half done by a crash, on a volume with room to spare. That is [fixed](quota-commits-a-slow-save.md), except on a nearly full one.
