# `munmap` waited out an outage

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in a1e88428.

**How it showed.** While the store did not answer, `munmap` of a page that had been stored to took as long as the outage, and kept its process from mapping memory or starting threads.

**Cause.** The kernel writes the page back first. To find [its filler](mapping-overwrites-other-mounts-bytes.md), the daemon read the file, which needs a read lease.

**Fix.** Filler only saves fragments. So stores that are few enough to be staged one by one wait 1.6 s to see their file, and once that has failed, the next do not wait. Nor do they wait,
as a `write` does, to learn what came before them, since their pages were read from the file as this mount knows it.

**What was left.** A file with over 16,384 unsaved stretches still waits, as do pages whose twins are only hashes. Without a look at the file, their stores could not be kept apart from other mounts' bytes. [The first has since been mended](scattered-stores-outnumber-a-commit.md).

**Cost.** A file that is slow to read can be left in more fragments.

**Test.** `munmap-waits-for-a-late-write-back`, since `munmap-waits-out-an-outage` holds without this fix now that pages are revoked.

**Attacked.** With 40,000 stores it did not wait, at the start of an outage or 4 s into it. With 8 million it waited, 4 s into it. With 1 MiB that came after the read lease
had ended it waited too, [to count their fragments](outage-loses-revoked-stores.md), which is mended.
