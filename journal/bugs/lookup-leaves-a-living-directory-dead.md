# A racing lookup left a living directory dead

**Found by** a tester of others' leads; known before as C16.

**How it showed.** A directory that has files lists as empty on one mount, and refuses new names, after a removal there has raced with another mount's move and with a `stat`.

**Cause.** After an `rmdir`, or a rename over a directory, the kernel marks the node that its caller had found as dead. [The daemon retired](removal-kills-a-directory-that-was-moved-away.md) the node that it had last shown at that name. But another program's lookup takes no lock, and can show a different one in between. The dead node was then brought to its directory's new name.

**Fix.** A node that has lost its name is in doubt if its parent has had such a removal since, and so is one that an heir finds nameless. It can get a true name again only by a move. The thread that moves it then looks a made-up name up in it, which the kernel fails by itself only in a dead directory.
If that look cannot be made, the node has its true parent but no name, and the next lookup tries again.

Two guesses were rejected by reasoning. The caller's own last lookup does not say which node it holds, since a cached name needs none. And to retire every node that was lately shown there would [strand programs in healthy directories](rename-to-an-old-name-strands-a-directory.md).

**Cost.** One more request in the move of a node that is in doubt.

**Test.** `lookup-leaves-a-living-directory-dead`.
