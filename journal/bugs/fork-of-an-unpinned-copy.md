# A fork of a copied snapshot was lost with the original

**Found by** the first hunt, at ae38934.

**How it showed.** A template's prefix was copied, and a snapshot inside the copy was forked. `tarn fsck` called the fork sound.
Destroying the old template took the fork's index, and with it the files that had been written to the fork.

**Cause.** A fork pins only its parent, and relies on the parent being pinned in its turn. A copy has the original's head but not
its pin. `tarn fork` did not check that, and `tarn fsck` looked only at the nearest ancestor.

**Fix.** Once its own pin holds, `tarn fork` or `tarn snapshot` checks its parent's, and withdraws if there is none. `tarn fsck`
checks every link of the chain, and so finds such forks that were made earlier. Both pass over a pin that their keys may not read.

**Cost.** One more GET to fork a fork or a snapshot. Two more for `tarn fsck`, for each further ancestor.

**Test.** `fork-of-an-unpinned-copy`, and `fsck_follows_the_whole_chain_of_pins` in `crates/volume`.

**Attacked.** Copies of a fork, of a fork's fork and of its snapshot could not be forked, and `tarn fsck` failed the first two. Destroying one copy and both ancestors left the real fork whole.
