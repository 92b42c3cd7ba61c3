# A 32-bit program's late lock was not freed

**Found by** the developer who listed [the daemon's guesses](../guesses-about-programs.md), by reading.

**How it showed.** One thread waited for a lock while another closed the descriptor. The wait gave `EBADF`, and the file stayed locked on every mount for as long as the program's parent had it open.

**Cause.** `fcntl64` has another number, so the daemon took it for a call whose descriptor [need not be checked](lock-granted-after-close-is-never-freed.md).

**Fix.** It reads the 32-bit calls and commands too.

**Cost.** None.

**Test.** `32-bit-late-lock-is-not-freed`.
