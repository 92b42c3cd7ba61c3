# A guest never exited while a server had its output

**Found by** an independent hunt through e47d27c6.

**How it showed.** `tarn run --join` hung after its command's end.

**Cause.** With no child left, it waited for every copy of its descriptors to be closed.

**Fix.** If a relay is still open after a flush that follows the last child's end, another command's program has it. The status is then told, and the keeper stays for that relay.

**Test.** `guest-never-exits-while-a-server-has-its-output`.
