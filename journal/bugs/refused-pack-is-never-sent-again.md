# A large file's uploads could be given up, or waited for without end

**Found by** the first hunt, at ae38934.

**How it showed.** After one refused PUT of a pack, or a signal during the commit that a lock call makes, every later fsync of the file failed although its bytes were still in memory.
And in an outage, the close of a file of over 4 MiB never returned.

**Cause.** An upload was tied to the call that began it. That call started it, after waiting for its turn, so a call that was dropped left packs that nobody would send.
Only one kind of error was retried. And callers waited for as long as the upload did.

**Fix.** Spilling starts every upload at once as a task, which waits for its own turn and retries any error for as long as its writes are staged. Callers only wait: a write
before it stages anything, and a commit for its packs. They fail once packs have been failing for 40 s, but not for a store that is only slow.

**Cost.** In an outage of over 80 s a large file's close now fails and its writes are lost, as a small file's are, where it used to hang and then succeed. Up to 192 MiB can wait for a turn.

**Test.** `refused-pack-is-never-sent-again`, `interrupted-lock-ruins-large-write` and `large-close-outwaits-deadline`.

**Attacked.** Packs were answered twice with 400, 404, 409 or 412, or stored with the reply lost or refused. After 45 s of refusals the failed `fsync`
succeeded when repeated, and so did a new file. Every file read back whole.
