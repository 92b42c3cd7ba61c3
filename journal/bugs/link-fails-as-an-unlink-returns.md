# `link` failed as the removal of another name returned

**Found by** the developer who mended [the longer form of this race](link-fails-beside-an-unlink.md).

**How it showed.** Three threads that linked and unlinked one file, on one mount, got `ENOENT` from 0.2% to 0.7% of their links.

**Cause.** The removal had been answered, but its caller had not yet run. A lookup gave the kernel the new count of links, and the kernel then took one more off.

**Fix.** After such a removal, the kernel is told to discard any reply that has the very change time which the removal gave the file. Its own count is then right, whether or not it has taken the link off yet.
That ends when the removing thread next looks at the file, or after a second, since a thread that keeps running gives no proof. It is done only if the kernel had been told the true count before, and has the file's mode, owner and size.
A higher count in those replies would have needed a restart of the last removal, or `DELETE_SELF` would be lost, and a call has only one restart.

**Cost.** One notification for each lookup or `stat` of the file in that time, and 16 bytes for each node.

**What is left.** If another mount changes the file meanwhile, the reply must be taken (`link-fails-as-two-mounts-unlink`, which is expected to fail). That fails about 0.06% of such links, as it did before.
About one file in 500 that two mounts had raced over in this way raised no `DELETE_SELF` within a second, both before and after the fix. That has [a cause of its own](racing-unlinks-raise-no-delete-self.md).

**Test.** `link-fails-as-an-unlink-returns`.

**Attacked.** Under a daemon in a container, with renames over the other name too, none of 11,610 links failed, against 29 of 13,350 before. Each file raised `DELETE_SELF` at its last removal, and none earlier.
A second tester removed two or three names of 3,000 watched files at once, from one mount or two, and 2,500 more beside links, lookups or a new watch. Each raised `DELETE_SELF`, unless the remover was kept from a processor, which fails on 0c457dc2 too.
