# Filler could only give way by leaving fragments

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in ccd48835.

**How it showed.** A mapping had made very many separate stores. Then another mount's bytes between them were replaced by old ones, a killed `write` beside them was torn, and `munmap` waited out an outage.
And after a truncation, a `read` could show zeros where the commit kept a rival rewrite's bytes.

**Cause.** Filler that was out of date had to be taken out, which leaves each store as a fragment, and a commit holds 131,072 of those. So it had to be right when it was staged, which takes a look at the file,
and nothing else could be turned into filler. The zeros came of counting filler as part of a rewrite until it was taken out.

**Fix.** Filler notes what showed beneath it, and gives way wherever that has changed. If there is much of that, the commit *refills* it: it replaces the piece by what a read of it shows (`commit/refill.rs`).
So filler may also be of unknown origin, and then always gives way. That is what a rollback makes of a killed call's bytes between stores, and what a page's own bytes are when its file cannot be seen.
A truncation with filler before it has no rival. And no step of staging stores waits over 1.6 s for a lease, since that can run out just after they have seen their file.

**Cost.** A refill reads and uploads those pieces again. A commit that other mounts overtake 32 times, each time between more stores than it can hold, fails with `EIO`. A mapped file is now committed early at about 8,192 pages with filler, not 8,192 stores.

**Test.** `scattered-stores-outnumber-a-commit`, `killed-write-beside-scattered-stores-is-torn`, `munmap-of-many-stores-waits-out-an-outage`, `mapped-truncation-shows-half-a-rewrite`, `stores-across-a-leases-end-wait-out-an-outage` is for the lease that runs out.
`refilled-stores-keep-both-sides`, `killed-write-puts-back-bytes-between-stores` and `stores-in-an-outage-keep-other-bytes`.

**What is left** are the bounds on memory. Filler is tracked for about 110 MiB of a file's pages. Beyond that it used to replace another mount's bytes, and now fails the commit if there are any (`filler-of-a-huge-mapping-overwrites`). A savepoint serves for as many, and until stores have cut what the call displaced into
about 50,000 pieces. And a page whose twin is a hash still needs the file, to tell its stores at all (`munmap-of-a-huge-mapping-waits-out-an-outage`).

**Attacked.** Mappings of 320 MiB of a program, 352 MiB of sparse stores that were then cut short, and 1 GiB were written on one mount with no error, and another saw nothing of them before the close.
LMDB wrote 230,000 rows through its mapping. Refills of a million stores kept both sides beside another mount's stream of appends, this mount's own, a write beyond the end and large reads.
The case for `munmap` held three times of three on an overloaded machine.
