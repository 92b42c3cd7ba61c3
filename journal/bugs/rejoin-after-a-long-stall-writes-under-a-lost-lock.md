# A held-up call landed under a lost lock

After a pause of over 30 s, a mount lapses at its first look at its own state. A call that the pause had held up was vetted before that
look, when no lock was lost yet, and was counted as in flight only after it, as a call of the new life. So nothing kept the mount from rejoining
under it. A change is now counted first, under the lock that notices the pause, and vetted afterwards ([rejoining](../rejoining.md)).
