# After 65,536 truncations, a write overwrote a later append

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 5826feac.

**How it showed.** A write stayed uncommitted while another mount truncated the file 65,536 times, which took 10 s, and then appended. The write's commit replaced the start of that record.

**Cause.** A commit looked for appends before the old end only if the file's count of truncations had changed, and that count has 16 bits.

**Fix.** A commit searches every range that it writes if any other mount has committed since its first change. Only reads and writes still go by the count.

**Cost.** One more lookup for each written range, in such a commit. The count of rewrites [wrapped too](rewrite-count-wraps.md).

**Test.** `truncation-count-wraps`.

**Attacked.** 60 random mixtures of staged overwrites with another mount's appends, reads and writes looked for a commit that the wider search refuses needlessly. None was, and no staged byte was lost.
