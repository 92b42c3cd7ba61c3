# A large synchronous write was taken for the rest of the one before it

**How it showed.** A synchronous `write` of 4 MiB stopped at a bad address. The next call had the same arguments, and failed with `EINTR`. If the address had gone bad only while the first was being saved,
the second returned its full count, though its first pieces were not written and the rest went to the wrong offset.

**Cause.** The daemon still awaited the pieces of [the call that it had saved](large-synchronous-write-is-short.md). The kernel sends nothing when it gives up on a call, and the new pieces looked the same.

**Fix.** A descriptor's position moves only as a call ends. If it has moved to where the last piece ended, the next piece is a new call's (`write_calls/saved.rs`). A `pwrite` begins at its own
offset again, so it was never mistaken, unless it appends. One that appends still can be: it moves no position, and not every kernel counts a thread's calls.

**Cost.** One more look in `/proc` for each piece of such a call.

**Test.** `synchronous-write-is-taken-for-the-last`. `appending-pwrite-is-taken-for-the-last` shows what is left.
