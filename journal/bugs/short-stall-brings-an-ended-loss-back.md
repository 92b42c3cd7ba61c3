# A short stall brought an ended loss back

**Found by** a tester of the fixes to losses and lapses.

**How it showed.** A job loses its output on one mount, and is run again on another while the first stalls for 3 s. Afterwards the saved file's chmod, link and fsync give EIO on the second.

**Cause.** That of [the same after a sleep](ended-loss-comes-back-and-fails-a-saved-file.md).

**Fix.** The estate has the versions that lack each file's staged writes.

**Cost.** Nothing more.

**Test.** `short-stall-brings-an-ended-loss-back`.
