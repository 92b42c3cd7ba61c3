# A short stall got a store committed as wrong bytes

**Found by** a tester of the fixes, after b1c6123c.

**How it showed.** `msync` succeeded, and saved the page's first bytes in a store's place. With two stores the daemon panicked, which also hung two runs of `contested-files-outlast-faults`.

**Cause.** [A fix](short-stall-loses-stores-beside-other-bytes.md) cut the staged pieces after a conflict, but the commit had already made its chunks from the whole ones. That fix's case stores at offset 0, which hid this.

**Fix.** That fix was undone.

**Cost.** Such stores fail with `EIO`, as they did before it.

**Tests.** `short-stall-commits-a-store-as-wrong-bytes`.
