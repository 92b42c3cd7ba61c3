# A large synchronous write was taken for the rest of the one before it

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in ccd48835.

**How it showed.** A synchronous `write` of 4 MiB stopped at a bad address. The next call had the same arguments, and failed with `EINTR`. If the address had gone bad only while the first was being saved,
the second returned its full count, though its first pieces were not written and the rest went to the wrong offset.

**Cause.** The daemon still awaited the pieces of [the call that it had saved](large-synchronous-write-is-short.md). The kernel sends nothing when it gives up on a call, and the new pieces looked the same.

**Fix.** A piece belongs to the saved call only while its thread's count of finished writes (`syscw` in `/proc`) is the same (`write_calls/saved.rs`). A call is saved whole only if that count can be read.
The descriptor's position was tried first, but an appending `pwrite` does not move it, and an `lseek` can move it back.

**Cost.** One more look in `/proc` for each piece of such a call, and another to save it. A kernel without `CONFIG_TASK_IO_ACCOUNTING` has no count, so such calls return a short count there, as they used to.

**Test.** `synchronous-write-is-taken-for-the-last` and `appending-pwrite-is-taken-for-the-last`.

**Attacked.** Three threads made synchronous `write`, `writev` and `pwritev2` calls of 3 MiB, while a fourth kept writing elsewhere. Each returned its full count, and another mount read the right bytes.
