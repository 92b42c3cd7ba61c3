# A program whose fault waited out an outage could not be killed

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 431e07f4.

**How it showed.** A program that had used `MADV_RANDOM`, as databases do, outlived `SIGKILL` for as long as the store was down.

**Cause.** A fault on a [revoked](stale-pages-after-stall.md) page waits without limit. Without read-ahead, the program's own thread sends the READ, and no signal frees it once the daemon has that.

**Fix.** Such a wait ends with an error once `/proc` shows that its caller is being killed, or has gone. So does that of `execve`.

**Cost.** Four looks at `/proc` a second, for each fault that is waiting.

**What is left.** A daemon that cannot see its callers has only the kernel's INTERRUPT, which is the same for every signal (`request_wait_answer`). `filemap_fault` turns an error
in its second attempt into `SIGBUS`, so heeding that could kill a program for a signal that it handles. An error in the first attempt would be safe, but both send the same READ (`fuse_do_readfolio`),
and a fault that has waited for another's page sends its first READ in its second attempt. Only the time between requests could tell them apart, and a starved program would die of a wrong guess.

**Test.** `waiting-fault-cannot-be-killed`. `unseen-waiting-fault-cannot-be-killed` is expected to fail.

**Why revoking stays.** That program can be killed once the store is back, and loses nothing. Without revoking it would be given old bytes, and could not tell.

**Attacked.** Six processes waited for one page, with and without read-ahead, and handled a signal every 50 ms. Four were killed in turn, and the others got the page after a cut of 45 s.
A fault [whose file had just been looked at](stat-makes-a-fault-impatient.md) could not be killed.
