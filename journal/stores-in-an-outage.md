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
| Check by the bytes' values | Not built at first. We thought that every place that checks would have to read the file, which was wrong (see below). |
| **Stage only the stored bytes** | Chosen. Whole pages are safe only under the token, and that path existed already, for a file that cannot be read. |

## Beside another mount's stores

**The problem.** The other mount has the token, and so commits its stores as whole pages. The check goes by where bytes are kept, so to it the whole page had changed (`outage-refuses-stores-beside-another-mounts-stores`).

| Option | Outcome |
| --- | --- |
| Every mount stages only the stored bytes | Not built. A mapped file would end in millions of fragments, and any bound on those brings the loss back. |
| Record which bytes of a page were stored | Not built. It is a bitmap in the format for every page, paid for with no fault. |
| **Compare values, once the check has failed** | Chosen. Seven places check, but only three refuse, and those can wait for a read. |

Each separate store keeps a hash of what its twin held there. Before a refusal, the mount takes the token and reads those stretches. Where the values are the same, it moves the baseline to their new chunks, and the
same check runs again. Nothing is merged, and `write` calls are still judged by place alone. The cost with no conflict is one copy of each twin that is written back, and 40 bytes for each separate store. We did not time it.

If the other mount has *written* a byte's old value over it, the store now wins where it used to fail. That is what happens with no fault to a page that is still dirty.

`outage-stores-conflict-only-by-value` has 2,622 stores from each mount in each of five files, and in one of those a byte that both change. That one still gives `EIO`, by the rule for any lost token. So do stores that this mount
has staged as whole pages: those from before it lost the token, and those beyond 16,384 to one file.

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
