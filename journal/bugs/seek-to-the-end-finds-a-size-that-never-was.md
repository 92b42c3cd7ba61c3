# A seek to the end found a size that never was

**Found by** a tester.

**How it showed.** After another mount's truncation had raced with a synchronous append, `lseek(SEEK_END)` kept giving the old size plus that record. A record that was written there followed zeros that nobody wrote.

**Cause.** The kernel ends a `write` by raising its size to the end of the last WRITE, whatever it has been told meanwhile. A synchronous append corrected the size before its own reply, and the mirror counted that as taken. A truncation that was passed on just before a plain write returned could be undone in the same way.

**Fix.** The mirror remembers each WRITE until its thread asks again or the file's lock changes hands. If a smaller size has been told by then, the kernel's copy counts as out of date, and a task corrects it as soon as the call has returned (`mirror/src/mirror/writes.rs`). The pages beyond the true end are dropped before the reply, so that a `sendfile` which comes sooner has to ask.

**Cost.** After a truncation by another mount, a file that this mount has written and not closed costs one more call of the daemon's own, for which an alert waits up to 50 ms. `FIONREAD` sends no request, and can show the wrong size until that call has been made.

**Test.** `seek-to-the-end-finds-a-size-that-never-was`.
