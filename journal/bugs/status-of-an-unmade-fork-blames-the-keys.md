# The status of a fork that could not be made blamed the keys

**Found by** the developer who went through the errors of `--fork-of`, deleting its snapshot beside each of three held requests.

**How it showed.** `tarn status` named the deleted snapshot, but said that the store had refused, and advised checking the keys. `tarn mount` and `tarn umount` were clear already.

**Cause.** Such a mount's own store refuses every request, and any refusal got that hint.

**Fix.** This one is told by its first words, and has a hint of its own.

**What is left.** A close that is waiting as the fork fails gave its `EIO` only after its deadline, in both scenes that had one. That was not traced.

**Test.** `status-of-an-unmade-fork-blames-the-keys`.
