# `copy_file_range` stopped before bytes that a `rename` or `link` had committed

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in bf66863b.

**How it showed.** One mount wrote to a file and renamed it while it was still open. Another copied it through an open descriptor, and got a
short copy with no error, 20 times in 20.

**Cause.** As [after an unlock](copy-stops-short-after-unlock.md): the call did not wait for the alert that raises the other kernel's size.

**Fix.** A `rename` or `link` that commits the file waits for the alert (`Commits::publish`). A commit that no call has asked for, such as a
log's, has nobody to hold up.

**Cost.** Such a call waits for a round if the file is not private, with its directories locked. Beside a stalled mount that can be a few
seconds.

**Test.** `copy-stops-short-after-rename`.

**Attacked.** Two mounts renamed and linked new, shared and mapped files at once, also under daemons in another pid namespace. Renames never stalled,
but [links did](link-waits-for-its-own-reply.md).
