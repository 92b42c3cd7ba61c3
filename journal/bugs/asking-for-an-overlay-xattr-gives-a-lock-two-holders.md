# A question for an overlay's attribute gave a lock two holders

**Found by** a review of the design.

**How it showed.** After one getxattr of an absent user.overlay name, with no overlay, a directory below that another mount moves can have two holders of its exclusive flock, and getcwd in it fails.

**Cause.** `note_xattr` took any such question for the mounting of an overlay, below which nodes do not follow their directories.

**Fix.** A caller that can be inspected makes a layer only from a call that mounts. Any other must have sent that directory a STATFS too, as overlayfs does first.

**What is left.** A caller that cannot be inspected, and sends both requests as root or the owner, is still taken for an overlay. The kernel sends nothing else.

**Cost.** None.

**Test.** `asking-for-an-overlay-xattr-gives-a-lock-two-holders`.
