# A change of steward lapsed a stalled mount that had no conflict

**Found by** the first hunt, at ae38934.

**How it showed.** A mount stalled with an unsaved create, or an unsaved move of a directory, and the steward changed before it was back. It lapsed. A pause of all
the mounts at once did that too, to three of twelve in the checker's `long-stalls` with seed 754291.

**Cause.** Only the steward knew which names had been removed during the absence, and below which directories others had written. Without that, the redo had to assume the worst.

**Fix.** Every mount keeps a copy, and brings it to the next steward with the last batch of each writer that it had seen published (`mount/uses.rs`, `steward/witnesses.rs`).
The recovery finds all the later batches, which complete the list of names. A writer of such a batch is *unheard* until it joins and tells its own uses.
A lost move waits for an unheard writer that may come back, and conflicts if that has gone. That was not enough for `long-stalls`, where a `tarn gc` comes and goes
during the pause. So a steward that closes the volume while a writer is suspended leaves its own account in the head.

**Cost.** Protocol version 13. Such a head has format 7, which earlier builds refuse, until the volume is next mounted. During an absence each write's use goes to every mount, with the batches that it is sent anyway, and each mount keeps up to 100,000 removed names
for each absent writer. A resuming mount with a lost move may wait for up to 30 s, where it used to lapse.

**Still conservative.** A move conflicts if a mount died with the steward and had stored a batch that nobody had heard of, since a commit does not show which directory its file is in.
The old rules also apply if no mount that joins knew the present index, as when all had died, or the account for the head is over 256 KiB. Reads are not copied, so every redone save is still dated afresh.

**Test.** `steward-change-lapses-without-conflict`, `directory-move-lapses-after-steward-change`, and `tools/simulator/src/tests/absences.rs`, which also has the true conflicts.

**Attacked.** With random chains of stewards that leave, die, stall or are cut off, while the stalled mount wakes for moments. Two [true conflicts were missed](redo-misses-what-an-earlier-steward-knew.md), since mended.
With witnesses left, none of 2,000 chains lapsed the mount needlessly. A head in format 7 was checked, forked, snapshotted, collected and mounted read-only, and the mount then resumed. An earlier build refused it cleanly, and read its fork.
