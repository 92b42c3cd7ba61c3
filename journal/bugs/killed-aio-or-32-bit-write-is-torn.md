# A killed write was torn if it came through Linux's AIO, or from a 32-bit program

**Found by** a developer who was working on related bugs, and first recorded in 97df3d93.

**How it showed.** A program was killed inside a write of 128 MiB, and the file kept the first 2 MiB.

**Cause.** The daemon knew the length of [only a 64-bit `write` and its like](killed-write-is-torn.md).

**Fix.** A 32-bit call has a number under which no 64-bit call writes, so it is read in the same way. An AIO write is carried out inside `io_submit`, since Tarn
does not ask for asynchronous direct I/O, so its control block is still the program's own description of it. It is believed if every block that could
be the call's names the same buffers.

**Why no fix is possible for the rest.** The kernel copies an io_uring entry as it is submitted, and promises that the program may then reuse it
(`IORING_FEAT_SUBMIT_STABLE`). So a write of 2 MiB that has ended, and whose entry now holds one of 8 MiB, leaves the same requests and the same memory as a write of
8 MiB that was killed after two pieces. The first must be kept. The worker's `write_bytes` in `/proc` does rise by a call's whole length, but only in
newer kernels, and also for its writes to other filesystems, so it gives no more than an upper bound. A caller in another pid namespace shows nothing at all.

**Cost.** A search of the caller's queue at the start of each queued write of 1 MiB or more.

**Test.** `killed-aio-or-32-bit-write-is-torn`. `killed-unseen-write-is-torn` shows what is left.

**Attacked.** Two adjoining writes in one `io_submit`, plain, vectored and direct, were killed in the first and in the second. Each was whole or absent.
Two appends in one `io_submit` [were still torn](killed-batch-of-aio-appends-is-torn.md), since either could be a piece's.
