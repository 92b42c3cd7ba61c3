# A mapping's record can mix with another mount's (open)

**How it showed.** A mapping stored `mmmm` over `m.m.`, and another mount wrote and synced `wwww` there, with no lock between them. The file
ended as `wmwm`. When pages were written back whole, it ended as `mmmm`.

**Cause.** Since [only changed bytes count as stores](mapping-overwrites-other-mounts-bytes.md), the first and third bytes were none.

**Fix.** There is none that keeps both. A program that stores only the second and fourth bytes causes the same requests, and for it `wmwm`
is right, while `mmmm` destroys two bytes that were synced. The rule stays, since this takes two mounts that write the same bytes at once,
and the old loss took only the same page.

**Cost.** None.

**Test.** `same-stores-mix-with-other-mounts-write`, which is expected to fail.
