# A copy of a volume read zeros out of its original's hint (open)

**Found by** a tester of the operator's tools.

**How it showed.** A volume's prefix was copied. Each of the two overwrote other pages of the same files, and was compacted. They were then mounted in turn with one disk cache.
Reads of the copy succeeded, with zeros where only the original had overwritten a file. Nothing had failed.
The copy's next hint was made from that one, so the zeros reached the store: a mount with an empty cache then read them too, while `tarn fsck --data` called the volume sound.

**Cause.** A hint is named by its epoch and `next_writer`, which two copies share if they have been mounted equally often, and the disk cache gives them one scope. So the copy read the original's hint.
A chunk's checksum covers only its id, and `Guide::copy_of` tells hollowed versions apart by their stored length. That is enough in one volume, where a chunk only shrinks, but not in two.

**Test.** `copy-reads-its-originals-hint`, which is expected to fail.
