# `execve` of a sound program failed with `ENOEXEC`

**Found by** the first hunt, at ae38934.

**How it showed.** Its mount lapsed between the kernel's first two reads of the program. Shells then try to run the file as a script.

**Cause.** `load_elf_binary` turns any failure to read the program headers into that error. After a lapse, a handle failed if its last read had come while any change to
the inode was unsaved, even one of its times. An outage of 40 s between the two reads had the same effect.

**Fix.** Such a handle fails only if the bytes that it read are gone, which their version shows. The requests of a handle that `execve` has opened wait for a read
lease without limit.

**Cost.** In an outage, a running program that needs another page of itself waits, where it used to get `SIGBUS` after two minutes.

**What is left.** If the lapse does take back the program's bytes, which needs a deferred close just before, the error is still `ENOEXEC`. The program is then gone.

**Test.** `exec-enoexec-on-lapse`.

**Attacked.** A loop ran a program and set its times, through a pause, a lapse and a rejoin. All 362 runs succeeded.
