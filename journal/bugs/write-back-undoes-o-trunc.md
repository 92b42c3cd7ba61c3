# A write-back filled a file that had just been emptied

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in bf66863b.

**How it showed.** A file was opened with `O_TRUNC` while the kernel was writing a mapping's pages back. Afterwards it had its old size, and
some of its old pages.

**Cause.** The kernel holds write-backs up during an `ftruncate`, but not during such an open. It throws the pages away only after the
reply.

**Fix.** The open drops the file's pages itself once the truncation is staged, and until then ignores what is written back beyond the end
(`Bypass::empty`).

**Cost.** One notification for an open with `O_TRUNC` of a file that may be mapped for writing.

**Test.** `write-back-undoes-o-trunc`.

**Attacked.** In 500 opens beside sparse and scattered stores that went on after `SIGBUS`, with and without `fstat`, no old byte came back. But [a
slow open lost later stores](slow-o-trunc-drops-later-stores.md).
