# Holes that were exact to the byte spoilt sparse archives

**How it showed.** With no fault, `tar -S` exited 0 and wrote an archive that it could not list, given a program that `cc` had linked. The linker seeks over gaps of a few bytes.

**Cause.** `SEEK_DATA` and `SEEK_HOLE` reported extents exactly. POSIX allows that, but no disk does it, and tar's formats need multiples of 512.

**Fix.** A block of 4,096 bytes is data if it has any byte of an extent (`fs/src/read/holes.rs`). `st_blocks` still counts written bytes in units of 512, as a compressing filesystem does: tools use it only to decide whether to seek.

**Test.** `exact-holes-spoil-sparse-archives`, and `holes_are_whole_blocks_as_on_a_disk`.
