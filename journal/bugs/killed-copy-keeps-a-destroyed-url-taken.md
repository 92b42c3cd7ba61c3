# A killed copy keeps a destroyed URL taken (open)

**Found by** a tester of the fixes. **A fix caused it.**

**How it shows.** A copy's target is destroyed beside it, and the copy is killed as it clears up. `tarn create` there is refused until another `tarn destroy`.

**Cause.** [That clearing up](destroyed-target-keeps-what-its-copy-sent.md) marks the volume as being destroyed again.

**Fix.** None was built. Without the mark, a copy that stalled could delete a later volume's objects, whose names start from the same epochs. The fix stays, since the old bug left a destroyed volume's bytes with no kill and no sign.

**Test.** `killed-copy-keeps-a-destroyed-url-taken`.
