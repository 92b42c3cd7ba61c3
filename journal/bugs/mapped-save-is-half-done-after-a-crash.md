# A save through a mapping was half done after a crash

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in ccd48835.

**How it showed.** A program set a file's size, mapped it, and copied new text in. The mount died before any close or sync, and the file had 2 MiB of the new text and the rest of the old.

**Cause.** A truncated file was [committed early](scattered-stores-after-a-truncation-overwrite.md) at 65,536 stretches of filler. One byte in 14 of a new text equals the old one by chance, and each
of those is a stretch, so a file of 1 MiB was enough. And once there was no room for filler, sparse stores were staged one by one without end, until the file was committed for having too many pieces.

**Fix.** A truncated file is never committed for its filler. That is now kept as a bitmap (`filler/bitmap.rs`), so the number of stretches no longer takes room. It matters only where they give way.
Stores are staged one by one only while their file has under 16,384 pieces, unless it cannot be read.

**What was left.** One commit holds 131,072 pieces. If another mount writes between more stores than that, the further filler replaces its bytes. For a program that has copied a whole range in, that is
the right outcome. [That has since been mended](scattered-stores-outnumber-a-commit.md). A file's filler is not tracked beyond about 110 MiB of pages.

**Cost.** About 600 bytes for each staged page that has filler, up to 16 MiB for a file and 64 MiB for a mount.

**Test.** `mapped-save-is-half-done-after-a-crash` and `sparse-mapped-save-is-half-done`.

**Attacked.** Another mount saw nothing of a dense save of 130 MiB, a sparse one of 60 MiB, or one into a shortened file, until each was synced. 430 random races between two mounts' stores and writes
to alternate bytes, in files of up to 6 MiB, lost none.
