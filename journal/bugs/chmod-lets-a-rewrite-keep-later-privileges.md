# A `chmod` during a rewrite let the new bytes keep privileges that were meant for the old ones

**Found by** a developer who was working on related bugs, and first recorded in f047177b.

**How it showed.** A user staged a rewrite of their own file, and changed its mode from a second process. Root, on another mount, saw the old bytes and made the file
set-user-id root. The user's close then stored the new bytes with that bit. Capabilities went the same way.

**Cause.** A mode or capabilities that are set after a write must outlast its commit. For their sake the commit [no longer cleared](attributes-publish-half-a-rewrite.md) any privilege at all.

**Fix.** The mount remembers just what it has granted since the write: the owner, group and mode, or the value of the capabilities (`fs/src/privileges.rs`). The commit spares only that.

**Cost.** If another mount changes the mode or the owner in that interval, the commit also clears set-id bits that were set after the write.

**Test.** `chmod-lets-a-rewrite-keep-later-privileges`.

**Attacked.** An unprivileged user staged a rewrite and set a set-id bit. Root on another mount then granted set-user-id root, set-group-id root or a capability,
and the user tried `chmod`, `chown`, `utime` or an extended attribute before the close. In none of 24 runs did the new bytes have what root had granted.
