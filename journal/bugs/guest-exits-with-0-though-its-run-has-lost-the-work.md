# A guest exited with 0 though its run had lost the work

**Found by** an independent hunt through e47d27c6.

**How it showed.** A guest whose output went to `/dev/null` succeeded after the job that it waited for had lost its result.

**Cause.** Its status asked only its own run, and met the first keeper's gate only through a relay.

**Fix.** Every guest's status passes that gate, which costs one more barrier at its end.

**Test.** `guest-exits-with-0-though-its-run-has-lost-the-work`.
