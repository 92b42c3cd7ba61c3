# A listing kept a moved directory's old parent

**Found by** a tester of the core. It is in f13bc70f too.

**How it showed.** A directory was moved while it was open. After `rewinddir`, its listing still gave `..` the inode number of its old parent.

**Cause.** The parent was noted once, as the directory was opened.

**Fix.** It is read again for each reply that has `..` (`fuse/src/names/listing.rs`).

**Cost.** One more read of the directory's attributes for each listing, under the lease that its open has just taken.

**Test.** `listing-keeps-a-moved-directorys-old-parent`.
