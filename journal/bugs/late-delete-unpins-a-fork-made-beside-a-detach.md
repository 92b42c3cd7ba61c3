# A late DELETE unpinned a fork

**Found by** a tester of cleanup, at f13bc70f.

**How it showed.** A fork was made while its parent was being detached, and one DELETE landed after its retry. The fork had no pin, and lost its files with its parent's.

**Cause.** The fork deleted its pin, tried again, and came to the same name. A copy and a reader also used names again.

**Fix.** A fork deletes its superseded pins only after its last attempt. Each run of a copy, and a reader that has lost its pin, takes a new name.

**Test.** `late-delete-unpins-a-fork-made-beside-a-detach`.
