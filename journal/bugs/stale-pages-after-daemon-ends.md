# Mappings went on showing old bytes while their daemon was paused, and for good once it had ended

**Found by** a tester who was checking the promises, and first recorded in 66b542f1.

**How it showed.** After SIGSTOP, SIGTERM or SIGKILL, a mapping and `sendfile` gave a file's old bytes though another mount had rewritten and closed it.

**Cause.** Only a notification can [take a mapped page away](stale-pages-after-stall.md), only the daemon sent any, and the kernel keeps the pages when the connection ends.

**Fix.** A daemon that is terminated refuses further pages and revokes, before it leaves the volume. For the rest, the sentinel is now the daemon's own program, and holds the connection (`fuse/src/sentinel.rs`).
It shares a list of the files that are being read, and a timer that goes off 100 ms before the read lease ends, unless the daemon has put it off or has revoked. Then, and when the daemon dies, it drops those files' pages.
It never reads a request. After a death it aborts the connection once every notification has begun, which frees the pages that they wait for. In a pause it goes round such a page, with a thread for each.
A snapshot keeps its pages, and so does a running program's own file.

**Cost.** A program with a shared library on the mount gets `SIGBUS` as soon as the daemon ends, even for an upgrade, where it used to run on until it touched a page that was not cached.
It stops for as long as the daemon is paused. The sentinel has 1.1 MB of private memory in a debug build, where the shell had 0.1. An open for reading and its release each make one more system call. No message has changed.

**Why no fix is possible** for the rest. A page has no term: `filemap_fault` and `filemap_splice_read` (`mm/filemap.c`) use any that is up to date, and one that is mapped is read without entering the kernel.
`fuse_abort_conn` drops none. So nothing helps if the sentinel is frozen or killed too, or if somebody else aborts the connection. In a pause, a page that a mapping has changed cannot go either, since
`fuse_launder_folio` waits for its write-back: faults on it wait, but `sendfile` still sends it. The sentinel gives up after 512 such hold-ups. A reply that was ready as the pause began fills its pages when it ends, and a waiting `sendfile` can take them before they go. A daemon that cannot abort its connection has no sentinel, as before.

**Test.** `stale-pages-after-daemon-ends`, `stale-pages-after-pause`, `stale-pages-behind-a-held-page`, `first-sendfile-after-a-stall`, `fill-that-wakes-first-plants-old-pages`, and the guards `paused-fill-plants-old-pages` and `daemons-end-spares-good-pages`. `stale-pages-without-a-sentinel` and `stale-pages-of-a-daemon-without-root` are expected to fail.

**Attacked.** 2,000 changed pages went through pauses of 3 and 8 s beside another mount's write, and fewer through one of 1 s and one in a container. SIGTERM went to both processes beside a busy mapping, also during a pause. No store was lost, and no sentinel lingered.
A daemon that was process 1, or ran from a deleted file on another Tarn mount, ended as any other. Killing both while the sentinel waited for a page ended the connection on Linux 7.3, where that wait can be killed. Where it cannot, this must [need `tarn umount`](killed-with-its-sentinel.md), which was not tried.
A [sentinel that had been stopped](stopped-sentinel-keeps-a-dead-mount-open.md) kept a dead mount open.
A daemon without root, through `fusermount3`, was paused, killed, terminated and unmounted. It did as root's does if `/sys/fs/fuse/connections` was mounted, and otherwise had no sentinel. Without `/proc`, `tarn mount` refuses to start. With `hidepid` it works,
and a sentinel whose `/proc` was covered later still dropped 300 files' pages. Another user could reach neither its memory nor its descriptors, and its environment is empty, but could [forge its signal](forged-signal-ends-a-mount.md).

**Later.** A sentinel that may not abort the connection has the kernel queue the dead daemon's requests again (`FUSE_NOTIFY_RESEND`, from Linux 6.9), and fails them until its sweep is over.
Its own exit then ends the connection (`sentinel/refusal.rs`, and the case `stale-pages-of-a-daemon-without-root`).
