# One damaged snapshot failed every rekey

**Found by** a tester of the fixes to commands and runs.

**How it showed.** One damaged snapshot makes tarn rekey fail and call the volume's sound head damaged, though it has changed the key.

**Cause.** [A fix](snapshot-writes-with-the-key-from-before-a-rekey.md) returned a snapshot's error as the volume's.

**Fix.** A damaged head is passed over, since nothing can be written by it. Any other failure says that the volume has its new key.

**Cost.** None.

**Test.** `one-damaged-snapshot-fails-every-rekey`.
