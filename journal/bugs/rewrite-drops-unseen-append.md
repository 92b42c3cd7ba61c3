# A rewrite dropped an append that the daemon could not tell from a write

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 5826feac.

**How it showed.** One mount had a rewrite staged. Under a daemon in another pid namespace, a second mount emptied the file and then confirmed a write with `RWF_APPEND`. The first mount's close succeeded and dropped it.

**Cause.** A rewrite replaces a rival whole, but for what has been appended to it. Writes that may have been appends bore the same mark as a rewrite's own appends, and went with those.

**Fix.** They have marks of their own (`fs/src/origin.rs`). What comes through a descriptor that was opened with `O_TRUNC` is part of its rewrite. Any other doubtful write makes the rival's commit fail.

**Cost.** Under such a daemon, a plain write at the end of a file that was just rewritten can fail another mount's rewrite. A chunk's two highest bits use their fourth value.

**Test.** `rewrite-drops-unseen-append`.

**Attacked.** Under such a daemon, rivals by `>`, `tee`, `cp`, `cp -p` and a synchronous `dd`, of up to 20 MiB, were replaced without an error, and records that `>>` added were kept.
A plain write after `truncate` failed the other mount's rewrite, as the cost says.
