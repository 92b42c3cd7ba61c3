# An append after a truncation was lost unheard

**Found by** a tester of the core.

**How it showed.** Another mount extended a file, a kill lost its writer's next append, and a rename replaced a saved file with zeros.

**Cause.** The entry named the version that the writer had last seen, which an append did not refresh.

**Fix.** An append looks at the version once it has the token. If it cannot, its entry is of every version.

**Cost.** One look at the inode for each round of appends.

**Test.** `append-after-a-truncation-is-lost-unheard`.
