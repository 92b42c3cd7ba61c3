# A `chmod` published half a rewrite if the thread that wrote it had ended

**Found by** a developer who was working on related bugs, and first recorded in f047177b.

**How it showed.** A program opened a file with `O_TRUNC`, and a short-lived thread wrote the first part. Another program's `chmod` then showed that part to other mounts.

**Cause.** The [writer's process](attributes-publish-half-a-rewrite.md) was looked up only at the `chmod`. A thread that had ended had none, and so anybody might have been the writer.

**Fix.** It is looked up at the write, if the file has been emptied.

**Cost.** One read in `/proc` for a rewrite's first write, and for each one that comes from another thread than the last.

**Test.** `ended-threads-rewrite-is-published-early`.

**Attacked.** Three threads wrote in turn and ended, with 3 bytes or 2 MiB each, after `O_TRUNC` or after an ended thread's `ftruncate`. Another program's `chmod`, `chown` and `setxattr`
published nothing, and a `utime` by a new thread of the writer committed it all. With nothing written yet, that time went to the old bytes, which is the open `attributes-overtake-an-unfinished-rewrite`.
