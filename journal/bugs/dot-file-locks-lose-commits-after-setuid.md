# Dot-file locks lose commits after `setuid`

**Found by** a tester of how locks hand files over.

**How it showed.** Programs on two mounts opened root's database with `vfs=unix-dotfile` and `synchronous=OFF`, and then became the user who owned its directory. Five of ten committed rows were gone, with no
fault and no error (promise 56). It came back with 363dc6bf, which [keeps strangers out](strangers-lock-directory-commits-a-private-file.md). 63984ea0 keeps them all.

**Cause.** `hand_over_guarded_database` compares the caller's present user with the file's mode, and with the user who opened it. It does not ask whether the caller's process did.

**Fix.** It also accepts a process that has opened the database for writing, and not closed it since. That process could commit it anyway.

**Cost.** One more read of `/proc`, for a caller who would have been refused.

**What was left.** A daemon in another pid namespace could not tell that process from a stranger. It now [goes by the user who has written](forked-dot-file-locks-lose-commits-after-setuid.md).

**Test.** `dot-file-locks-lose-commits-after-setuid`.

**Attacked.** The case fails on 3f2acc65 and holds now. So it does with `seteuid`, with transactions in other threads, after a child has run another program, and after the process has closed a second open of the file.
A child that [inherits the connection](forked-dot-file-locks-lose-commits-after-setuid.md) lost rows until that later fix.
