# A detach brought a purged secret back

**Found by** a developer, while mending the purge.

**How it showed.** An inherited secret was removed from a fork, which was purged and then detached. The secret was then under the fork's own prefix.

**Cause.** The purge left the fork using its parent's pack, for the sake of other files, and a detach copies whole packs.

**Fix.** A purge also moves the live chunks out of every inherited pack that holds a dead byte. The parent's pack stays as it is.

**Cost.** A fork's purge reads what it has inherited, and the fork stops sharing those packs.

**Test.** `detach-brings-a-purged-secret-back`.
