# Dot-file locks lose commits after `setuid` (open)

**Found by** a tester of how locks hand files over.

**How it showed.** Programs on two mounts opened root's database with `vfs=unix-dotfile` and `synchronous=OFF`, and then became the user who owned its directory. Five of ten committed rows were gone, with no
fault and no error (promise 56). It came back with 363dc6bf, which [keeps strangers out](strangers-lock-directory-commits-a-private-file.md). 63984ea0 keeps them all.

**Cause.** `hand_over_guarded_database` compares the caller's present user with the file's mode, and with the user who opened it. It does not ask whether the caller's process did.

**Test.** `dot-file-locks-lose-commits-after-setuid`, which is expected to fail.
