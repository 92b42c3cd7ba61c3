# A dormant mount wakes into a restored prefix

**Found by** a tester of the operator's tools.

**How it showed.** An earlier copy of a volume's prefix was put back while a mount was dormant. Inode numbers were given out again, so a shell in that mount woke in another directory, and its `rm *` removed another mount's file.

**Cause.** A waking mount compared the volume's ids, its last rollback and its secret, which a copy shares.

**Fix.** The head lists [the terms that have led to it](../copied-prefixes.md). The first fix compared revisions. It failed once the restored volume had caught up, and if the sleeper's daemon was restarted.

**Tests.** `dormant-mount-wakes-into-a-restored-prefix`, and the simulator's `a_mount_does_not_wake_into_an_earlier_copy_of_its_prefix`.
