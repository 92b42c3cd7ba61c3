# Another mount's swap of directories overtook kept writes

**Found by** an independent hunt through e47d27c6.

**How it showed.** An outage failed the close at a generator's exit, and its mount kept the writes. Another mount then swapped that directory for the old one, synced both and removed the old. A crash during the upload left neither version.

**Cause.** A directory's rename and `fsync` waited only for their own mount's kept writes.

**Fix.** A mount that has seen a long outage first asks the others, [by the question that exists](../other-mounts-view-of-lost-writes.md#another-mounts-swap-of-directories-before-kept-writes).

**What is left.** A mount that has started since the outage does not ask (`new-mounts-directory-swap-overtakes-kept-writes`).

**Test.** `other-mounts-directory-swap-overtakes-kept-writes`.
