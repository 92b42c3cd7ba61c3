# A killed thread's write was torn if its buffer was slow

**Found by** a developer who was working on related bugs, and first recorded in d2610bab.

**How it showed.** `killed-write-takes-only-itself` failed on a busy machine. A program with threads was killed inside a `write` of 4 MiB, whose buffer was a mapping of a stalled mount, and 2 MiB stayed.

**Cause.** A call whose thread has gone is taken back only if [its next bytes were seen to be good](many-failed-buffers-take-a-write-back.md). The look at them was given up after 2 s, and only a
failure counted after that. So the outcome depended on whether the writing thread was the last of its program to end.

**Fix.** A late look's success counts too. The look keeps the program's memory, so it can finish after the program has. If nothing else shows what became of the call, its end waits 2 s for that look.

**What is left.** If the page has not come by then, the call is kept, since it may have returned a short count.

**Cost.** The close of such a program's file, and the file's other writers, can wait 2 s.

**Test.** `killed-write-outlives-its-thread`, which has the threads gone before the file is closed.

**Attacked.** With `O_APPEND` and a buffer 1.2 s late, with `SIGTERM`, and after a small or a large finished write by the same thread, the killed call left nothing and the finished one stayed.
