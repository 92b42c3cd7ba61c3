# A destroyed target keeps what its copy sent

**Found by** a tester of the operator's tools.

**How it showed.** `tarn destroy` succeeded beside a running `tarn copy`, which sent the rest of its step and then failed. Those packs stayed under the destroyed URL.

**Cause.** Neither a copy nor a detach is a member of the volume that it fills, and neither cleared up after a lost swap.

**Fix.** When either fails, it reads the head. If the volume has been destroyed, it destroys it again, by a swap of that very head, so that no later volume is harmed.

**What is left.** A command that is also killed or cut off leaves those objects until the next `tarn destroy` there.

**Test.** `destroyed-target-keeps-what-its-copy-sent`.
