# A killed append was torn if it shared its `io_submit` with another

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in c936ea0f.

**How it showed.** A program submitted two appends of 64 MiB to Linux's AIO together, and was killed. The file kept 2 MiB.

**Cause.** A piece of an append has no offset that would show which control block it belongs to, so [neither was believed](killed-aio-or-32-bit-write-is-torn.md).

**Fix.** The daemon need not know which block it is. If all that could be the piece's are equally long, that is the call's length. The call is kept as soon as the next bytes of
*any* write in the batch cannot be read, since it may then have ended with a short count (`Source::addresses_of` in `fuse/src/write_calls/intent.rs`).

**Appends of different lengths** [came later](killed-first-of-unequal-aio-appends-is-torn.md). Two ways to tell them apart were thought through and not built, since each could take back a finished append:

- The ring of completions names the last block that has ended, but not its batch. If that is A, the batch A, B may be at B, or at A again after an earlier batch of A alone.
- A piece's bytes could be compared with each buffer. But buffers may begin alike, and another thread may have changed the right one since the kernel copied it.

**Cost.** After each piece of such a call, a look at every block of its batch, and at one page of each. Batches of more than 128 writes are not believed. No format or protocol changed.

**Test.** `killed-batch-of-aio-appends-is-torn` and `killed-batch-of-aio-appends-keeps-finished-ones`.

**Attacked.** A program was killed 566 times while it submitted batches of two to five blocks, and another of its threads collected the results. The batches mixed vectors, reads, short appends, bad addresses, `RWF_APPEND`,
`RWF_DSYNC`, `O_DIRECT` and writes to another file, and blocks and buffers were reused or freed as they finished. All 2,219 appends that had been reported were there, each with its reported length.
The killed one was never torn in the 92 runs that had no short or synchronous append, bad address, freed buffer or vector of tiny buffers. In the others it often was.
