# Writes that had ended well were taken back as killed

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in fb9a38bd.

**How it showed.** A program that was aborted while it was stuck in a `write` to a pipe left a core file without its header. And a `write` that returned
2 MiB, at its program's limit on a file's size, left nothing if `SIGXFSZ` followed, or if its thread ended before the file was closed.

**Cause.** Both came with [the rollback of killed calls](killed-write-is-torn.md). The kernel writes a core file from a thread that counts as killed, and
whose registers still show its last call. And a limited call seemed to have bytes still to send.

**Fix.** A thread that dumps core has left its call, so nothing is taken back, and that call's `RWF_APPEND` is ignored. A call's length is cut to the limit, as the
kernel cuts it. A call that could not be measured at its first piece is not measured at a later one.

**Cost.** Two more looks in `/proc` for a call of several pieces.

**Test.** `core-file-is-taken-back` and `limited-write-is-taken-back`.

**Attacked.** Somebody who did not write the fix dumped the core of a second thread that was stuck in `writev`, with and without a limit on its size.
Appending, direct and vectored writes were stopped by a limit, which in one run was then lifted, and their program was killed. Another mount read as
much as a local disk had.
