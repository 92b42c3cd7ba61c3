# `execve` gave `ENOEXEC` as its mount's daemon was killed

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in bb70cd7b.

**How it showed.** `every_answer_is_right_beside_the_replay_and_its_faults` failed once. It kills a daemon beside a loop of `execve`, and allowed only `ENOTCONN` and `ECONNABORTED`.

**Cause.** The kernel reads a program twice as it starts it, and `load_elf_binary` turns any failure of the second read into `ENOEXEC`. The daemon died in between.

**Measured.** Four loops of `execve`, whose daemon was killed after 0.3 s. At 71999aae, 14 of 464 ended with that error. With [the new sentinel](stale-pages-after-daemon-ends.md), 15 of 440 did.
The mount was dead each time, and none of the 52,000 calls before the kills failed.

**Why no fix is possible.** A cached page does not spare that read a request: `fuse_cache_read_iter` (`fs/fuse/file.c`) first asks for the file's attributes, which are never cached. A dead daemon cannot answer, and the kernel chooses the error.

**Test.** `exec-enoexec-on-a-dead-mount`, which is expected to fail. The first test now takes `ENOEXEC` for the daemon's death only if it has killed the daemon and a `stat` of the mount then fails as on a dead one. Otherwise the error still fails it.
