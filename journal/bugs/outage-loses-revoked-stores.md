# An outage of over 40 s lost stores through a mapping

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 431e07f4.

**How it showed.** A program had stored to a mapping, and made no call during an outage of a minute. Afterwards its `msync` gave `EIO`, and a page's stores were gone.

**Cause.** [Revoking](stale-pages-after-stall.md) has the kernel write every page back as an outage begins. A write-back that needed the store failed after 40 s, and the kernel keeps no
stores that are refused. Any 128 KiB of stores needed it, to count the fragments that they replace. A page whose twin was only a hash was staged whole instead, over another mount's bytes.

**Fix.** A write-back does not fail for an outage. It tries again when the mount can read, unless the mount has lapsed or the daemon is stopping.
An edit that has given up on seeing its file counts fragments in the file as this mount last knew it, so that few write-backs have to wait.

**Cost.** Some still do: those of hashed pages, and those behind a backlog of uploads. Their `msync`, `munmap`, `close` or exit then takes as long as the outage, and
the daemon has up to 512 threads waiting for their pages.

**Test.** `outage-loses-revoked-stores` and `munmap-waits-for-a-late-write-back`.

**Attacked.** Write-backs of hashed pages waited through a cut of 50 s in which the mount lapsed, with and without `--rejoin`. The daemon used 0.3 s of processor time, `msync` gave `EIO` within a second
of the cut's end, and no store reached the file. SIGTERM after 47 s of an outage ended the daemon at once.
