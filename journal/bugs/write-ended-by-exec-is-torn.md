# A `write` that another thread's `exec` ended was torn

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in fb9a38bd.

**How it showed.** One thread called `exec` while another was in a `write` of 256 MiB. The file kept the first megabyte or two.

**Cause.** The thread that calls `exec` takes over the first thread's id, so the writer, or its process, seemed to be alive and its call to have returned.

**Fix.** The first thread counts as gone if it is in `execve`, has another stack than when the call began, or is exiting under another name. The call is
then taken back unless its last piece was broken off. If that look blocks, or the new program shows none of those signs, the pieces are still kept.

**Cost.** One more look in `/proc` for a call of several pieces.

**Test.** `write-ended-by-exec-is-torn`.

**Attacked.** A call that had returned short at a bad address [was taken back](short-write-is-taken-back.md) at an `exec`, or at an exit under another name. That is mended.

**On other kernels.** The case left 1 MiB every time on Linux 6.18.44. On 6.12.100, under emulation, the mount hung instead. Both close a program's files while `exec` holds `exec_update_lock`, which a read of
`stat` or `syscall` needs. So the look blocked behind the very FLUSH that was making it, and after 2 s the pieces were kept. Linux 6.12.124 and 7.3 close the files before they take that lock, and there the case held.

`status` needs no lock, and shows no code mapped between two programs. That is now looked at first, and again if the other look blocks. That alone still hung on 6.12.100: to find whose share of threads a look
counts against, the daemon read the link `ns/user` on its own thread, and by all signs that kernel guards the link with the same lock. The user is now noted when the call begins. The case then held on 6.12.100. 6.18.44 was not at hand.

On Debian's 6.18.15, under emulation, a8b8603e left 1 and 2 MiB in its one run, and 58f9eee7 held in three of three. `stat-drops-mapped-zeros` held there with both builds, so those runs say nothing of its fix.
