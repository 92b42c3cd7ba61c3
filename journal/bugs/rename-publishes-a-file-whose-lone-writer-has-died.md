# A rename published a file whose lone writer had died

**Found by** an independent hunt through e47d27c6.

**How it showed.** A volume's only mount was killed just after the first write to a file from `mktemp`. The next mount synced that and renamed it over a saved file, which was then empty.

**Cause.** A mark waits for its second copy, and a lone mount has none.

**Fix.** The first write to a file that was opened empty waits for its mark to be stored ([the options](../other-mounts-view-of-lost-writes.md#a-lone-mounts-first-second-of-writes)).

**What is left.** A file that has bytes, and one that a shell's `>` has made or emptied (`rename-publishes-an-edit-whose-lone-writer-has-died`).

**Test.** `rename-publishes-a-file-whose-lone-writer-has-died`.
