# An import of a wide directory read its notes again and again

**Found by** an independent hunt through e47d27c6.

**How it showed.** A million names in one directory took 131 s of processor, and read over 120 GB from the temporary file.

**Cause.** The names were spilled as values of up to 16 MiB, whose pages were too large for the database's cache. A lookup of any neighbouring group read such a page again.

**Fix.** Values have at most 60 KiB, and a group that has no notes is not looked up (`volume/src/groups.rs`).

**Test.** The case of this name.
