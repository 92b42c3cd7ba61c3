# A snapshot wrote with the key from before a rekey

**Found by** a tester of the store's rules and of permissions.

**How it showed.** After `tarn rekey`, writes under an older snapshot still ask for the old key. If that may only decrypt, the snapshot cannot be forked or deleted, nor its volume destroyed.

**Cause.** A store learns its cipher from its own head, and a snapshot's head named the old one.

**Fix.** `tarn rekey` rewrites the heads of the volume's snapshots too. A reader whose pin's renewal is refused reads the head again.

**Cost.** A listing, and a GET and a PUT for each snapshot. A volume that an earlier release has rekeyed needs the command again.

**Test.** `snapshot-writes-with-the-key-from-before-a-rekey`.
