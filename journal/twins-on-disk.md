# Where do the twins of a large mapping go?

**The problem.** Beyond 64 MiB, [a twin](bugs/mapping-overwrites-other-mounts-bytes.md) was only a hash. If another mount then changed the page, its stores could not be told
from the rest, and were dropped. `msync` said so, but `munmap` cannot (`large-mapping-loses-stores-beside-a-write`). Committing [a closed file's stores](changes-that-no-close-follows.md)
at each write-back made that easier to meet.

**The choice.** Those twins are kept whole in a file with no name and mode 0600, in the cache's directory. It has a place for each page, uses free places again, and is emptied with its last twin.
A write-back no longer reads the Tarn file to tell its stores. A page that is read always gets a twin or is refused, where it used to go without once the hashes' room was full.

| If the file | Then |
| --- | --- |
| cannot take a page, or there is none | The twin stays in memory. From 128 MiB the kernel is made to drop its pages, and each read of pages waits up to 0.1 s for that. It cannot wait for good, since the drop needs the pages that it has locked. From 256 MiB it is refused. |
| cannot take a page that is written back | The twin stays in memory whatever the limit, since refusing would lose stores. Only a twin that grows needs more room, as one of a hole does. |
| cannot give a page back | That page's stores are left out, and the write-back fails with `EIO`. |

**Options that were not built.**
- *Delete the cohorts too.* That was the plan. But the kernel does not say when it drops a page, so a scan of a mapped terabyte would put a terabyte on the cache's disk.
  [Dropping the pages at 1.5 GiB](bugs/huge-mapping-overwrites-other-mounts-bytes.md) is what bounds the file, and it is also how a mount without one is slow and not wrong.
- *The temporary directory, when there is no disk cache.* Whoever asks for `--cache-size 0` may want none of the volume's bytes on a disk.

**Figures**, from one run each on a busy machine, with a store to every page and then `msync`. No store was missing.

| Mapping | Time | The scratch file at the end | The daemon's memory at the end |
| --- | --- | --- | --- |
| 1,800 MiB | 17 s | 1,679 MiB, and 0 after the close | 247 MiB |
| 600 MiB, with `--cache-size 0` | 8 s | none | 524 MiB, with its caches |

`full-cache-disk-loses-mapped-stores` covers a full disk and no disk. No test reaches the refusal at 256 MiB. The file is read and written while the node is locked, so a slow disk holds up other requests.

**Wrong guesses.**
- *That this would end `munmap-of-a-huge-mapping-waits-out-an-outage`.* It still waits, and so it does if every byte is stored to, which needs no read of the file. It does not with 60 MiB of stores, nor with 8 MiB at the end of
  a mapping of 96, before this change or after. So the amount decides. We suppose that staging waits for its uploads' turn (`Spiller::admit`), and that the cure is to spill to the local disk. [Both proved right](stores-in-an-outage.md).
- *That `outage-loses-revoked-stores` could now demand its last `msync`.* That still gives `EIO`, and did before this change even with a file of 1 MiB, where a8b8603e saves the store.
  So it is not the twins' doing. Such a store is staged in an outage without [the write token](write-token.md), after another mount's commit to the file.

**Two mounts that store to every page of one closed file** of 16 MiB [once took 20 s](write-token.md). We could not repeat that: with one pass each they took 0.3 s, as at a8b8603e. When one mount unmapped while
the other's pages were dirty, the store gained 66 to 74 objects, against 10 or 11 at a8b8603e or with the file open, and it took 0.2 to 0.3 s longer. So the pages that the kernel launders are committed in many small steps, but not one by one.
Mounts that keep storing would each set that off in the other, which was not measured.
