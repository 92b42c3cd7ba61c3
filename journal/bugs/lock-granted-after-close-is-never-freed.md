# A lock that was granted after its close was never freed

**How it showed.** One thread waited in `F_SETLKW` while another closed the descriptor. The lock was granted later, the kernel returned
`EBADF`, and the file stayed locked on every mount after the process had ended.

**Cause.** The handle noted the lock's owner before the wait, and the close struck it out. No further FLUSH came, and the release found no owner.

**Fix.** The owner is noted after the wait, so the release of the handle ends the lock. If another process shares that open file, the lock lasts until it closes it too.

**Cost.** None.

**Test.** `lock-granted-after-close-is-never-freed`.
