# A copy of a volume read zeros out of its original's hint

**Found by** a tester of the operator's tools.

**How it showed.** A volume's prefix was copied. Each of the two overwrote other pages of the same files, and was compacted. They were then mounted in turn with one disk cache.
Reads of the copy succeeded, with zeros where only the original had overwritten a file. Nothing had failed.
The copy's next hint was made from that one, so the zeros reached the store: a mount with an empty cache then read them too, while `tarn fsck --data` called the volume sound.

**Cause.** A hint is named by its epoch and `next_writer`, which two copies share if they have been mounted equally often, and the disk cache gives them one scope. So the copy read the original's hint.
A chunk's checksum covers only its id, and `Guide::copy_of` tells hollowed versions apart by their stored length. That is enough in one volume, where a chunk only shrinks, but not in two.

**Fix.** A hint's number is now random, as those of packs and runs are. It is the head's nonce with the top bit set. A hint without that bit is neither followed nor copied from, so one that already holds zeros does no more harm.
The only other names that copies share are those of segments. All that is read from those through a cache is chunks, whose ids are random, and which are never hollowed there.

**Cost.** The first resume after an upgrade has no hint. Earlier builds read the new hints, and still have the bug. Zeros that a program has read and written back stay.

**Test.** `copy-reads-its-originals-hint`, and `a_hint_that_was_named_after_a_writer_is_not_trusted`.

**Attacked.** The case fails on 0c457dc2 and holds at 36ff6e0c, and `a_hint_that_was_named_after_a_writer_is_not_trusted` fails without the check. One volume and its forks were mounted in turn by this build and by ae38934, and then 71999aae, with one cache. Each ran `gc`, `fork` and `fsck --data` on the other's hints. Nothing broke, and `upgrade.py` holds from both.
