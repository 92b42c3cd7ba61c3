# Forks that filled one cache at once fetched some of their template twice

**Found by** the full run of CI at aee1b87c.

**How it showed.** Six forks fetched 4,550,326 bytes of a template of 3,600,054. Alone, six at a time, the test failed 13 times in 300. It cost only time.

**Cause.** A mount read a set's tags, chose a free slot and filled it, with no lock. Two that wrote different spans to one set could choose the same slot, and what was overwritten was fetched again. We inferred that from the code, and from what the fix did.

**Fix.** Mounts take turns to fill a set (`chunks/src/turns.rs`). One that has waited a quarter of a second goes without, so a mount that stalls in its turn only slows the others' writes to those sets. Reads still take no lock.

**Cost.** Two `fcntl` calls for each batch of spans. In a round on five mounts those are about 370 calls and 2 ms, of 30 s of processor time. With ten mounts of two rounds on one cache, none had to wait. A stalled mount [did make the others wait](stalled-mount-slows-every-write-to-the-cache.md).

**Test.** `forks_that_ask_at_once_fetch_their_template_once`, which is unchanged, and then passed 600 times in 600.
