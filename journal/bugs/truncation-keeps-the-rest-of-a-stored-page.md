# A truncation keeps the rest of a page that another mount stores to (open)

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 55047e79.

**How it showed.** One mount cut a file at 1,000 bytes. Another stored to its first 900 through a mapping, and committed first. The file ended with 4,096 bytes.

**Cause.** A truncation keeps what others write after the call. A mapped page is committed whole, and nothing in the store tells its stores from its filler.

**What was tried.** Each commit took out the filler behind the last store of each run of pages. The case then held, but the bug stayed: 3,164 removed bytes came back if the next page had a store too, and 598 if the cut
came before the stores. It also cost nearly every mapped commit a second attempt and more fragments. So it was not kept.

**What would not do.** The mount that truncates could compare the page with the old bytes, but would then drop a real `write` of the same bytes. The mount that stores could commit its stores alone, but does not know of a truncation
that is only staged, and to do so always leaves [too many fragments](scattered-stores-outnumber-a-commit.md).

**Possible fix.** Record in the format which bytes of a chunk are filler, or tell other mounts of a staged truncation.

**Test.** `truncation-keeps-the-rest-of-a-stored-page`, which is expected to fail. A fix must also hold for the two variants above.
