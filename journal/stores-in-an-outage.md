# What becomes of a mapping's stores in an outage?

**They are staged without the rest of their pages, and wait on the local disk.**

Pages are [revoked](bugs/stale-pages-after-stall.md) as an outage begins, so the kernel writes every store back just when the mount can get neither a token nor an upload. To refuse them loses them.
To keep them waiting holds `munmap`, and with it every thread of its process that wants memory.

## Beside another mount's commit

**The problem.** A mount that was out of touch laid the stores over the page as it last knew it, and staged the page. If another mount had changed any other byte of it, the [check](write-token.md) found a conflict,
and the store was lost with `EIO` (`outage-refuses-stores-beside-a-commit`). a8b8603e had saved it.

| Option | Outcome |
| --- | --- |
| Wait for the token | Not built. Every `munmap` would wait out the outage. |
| Leave such stores unchecked, as if their pages were still dirty | Not built. They could replace bytes that another mount had synced after `munmap` had returned. |
| Check by the bytes' values | Not built. Every place that checks would have to read the file, and it is the merge again. |
| **Stage only the stored bytes** | Chosen. Whole pages are safe only under the token, and that path existed already, for a file that cannot be read. |

**What is left** is the rule for any lost token, with `EIO` from `msync` or `close`. The other mount's own stores replace whole pages, and so conflict with any store to the same page (`outage-refuses-stores-beside-another-mounts-stores`).
Beyond 16,384 separate stores to one file, this mount's do too.

## More than can be uploaded at once

**The problem.** `munmap` waited out an outage with 96 MiB of stores, and not with 60. A file's writes wait until its last upload has had its turn, and there are 20 turns of 4 MiB.

| Option | Outcome |
| --- | --- |
| Let stores use all the mount's 192 MiB for waiting uploads | It only moves the limit. Kept for a mount whose disk has no room. |
| Take them into memory without limit | Not built. The kernel frees as much, but the daemon could grow by 1.5 GiB, and may have a limit of its own. |
| Put the packs in the disk cache | Not built. It may evict them. |
| **Park the chunks in a file with no name** | Chosen. No page is filled in an outage, so the bound on [twins](twins-on-disk.md) bounds this file too. |

`stores-in-an-outage-fill-memory` unmaps 512 MiB of random bytes while the store is stopped, and the daemon must grow by less than half of that.
If the disk cannot give a chunk back, its file's commit fails with `EIO`. No test reaches that.
