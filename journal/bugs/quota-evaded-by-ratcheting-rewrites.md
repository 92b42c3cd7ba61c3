# A rewrite's leeway could be had again and again

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 777c8680.

**How it showed.** A user emptied files on one mount while another gave their room to new ones, and then filled them all again in small steps,
with a truncation of an idle file before each. That stored 45 MB under a quota of 20 MB.

**Cause.** A rewrite could take the volume to its level at the last truncation, plus a leeway. Each truncation took the leeway that had been used into the level.

**Fix.** At first a mount had one leeway for all its rewrites. Now there are [neither levels nor leeways](rewrite-finds-its-room-taken.md).

**Cost.** See there.

**Test.** `quota-evaded-by-ratcheting-rewrites`.

**Attacked.** With the bound on leeways taken out of `regrowth.rs`, that case still held, since truncating an empty file no longer sets a level. `quota-evaded-by-shaving-an-idle-file` cuts off a byte each time.
It stores 45 MB without the bound, and holds with it.
