# A rewrite through a mapping put back a byte that another mount had punched out

**Found by** a developer who was working on related bugs, and first recorded in 05b3c674.

**How it showed.** A file was emptied and extended. Another mount wrote a byte, this mount stored beside it, and the other mount punched its byte out, or cut it off. The commit of the stores put it back.

**Cause.** Beyond a staged truncation, filler [gave way only to the bytes that were spared](mapped-rewrite-overwrites-other-mounts-bytes.md) at the commit. But it can be a copy of spared bytes that have gone since.

**Fix.** Once any filler there is such a copy, it also gives way wherever its source has changed, as it does before the truncation. It does not give way to a rival rewrite, which is replaced whole:
a store of the value that a byte had already would otherwise become a zero.

**Cost.** None.

**Test.** `mapped-rewrite-fills-other-mounts-hole`.

**Attacked.** 400 random mixes of single and dense stores into a file that had been emptied or shortened, with another mount's writes and holes between them, agreed with a model before the commit and after it.
