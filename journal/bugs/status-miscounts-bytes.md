# `tarn status` gave wrong sizes, and listed an inert mark

**How it showed.** An empty fork reported its template's bytes as stored, and its live bytes missed all that was added, even after an unmount. A rebuildable directory was still listed after a `chown` had ended its mark's effect.

**Cause.** The sizes were the head's totals, which exist to time compactions. The list of marks did not compare owners.

**Fix.** The command reads the checkpointed index and lists the prefix. Exact totals in the head were rejected: a checkpoint would have to read the old value of every key that it replaces. Inert marks are listed apart. A mark does not follow a `chown`, since it is its owner's consent to lose closed files.

**Cost.** A status reads the whole index. It gives that up after 10 s.

**Test.** `status-miscounts-bytes` and `status-lists-an-inert-mark`.
