# A redone commit moves an append that has been read meanwhile

**Found by** a tester of the core.

**How it showed.** A mount's close put another's record behind its own earlier write, and the mount was paused before that was stored. The record was then read at its old offset. The close succeeded after the stall, and the record had moved.

**Cause.** `Merge::of` asks whether the appends have been shown only when the commit is first made. A read changes no key, so the redo's premises hold, and it uses `Use::Read` only for dates (`mount/redo/meanwhile.rs`).

**Test.** `resumed-commit-moves-a-read-append`. With no stall, the read shows the record in its final place.
