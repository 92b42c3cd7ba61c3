# Uncommitted overwrites went on counting as nothing

**Found by** a developer who was working on related bugs, and first recorded in c14ed7f4.

**How it showed.** A user overwrote a file on one mount without closing it, emptied it on another, and gave the room to a new file.
Four rounds of that, and then the closes, left 60 MB under a quota of 20 MB.

**Cause.** A file's charge was worked out at each write, against what was committed then. An overwrite adds nothing, and
nothing raised the charge when another mount removed the bytes beneath it.

**Fix.** A mount follows the feed, and works the charge out again for each file with staged writes that another mount
changes (`fs/src/quota/following.rs`). The others hear of it through its reservation, as of any charge.

**Cost.** One look in the table of open files for each inode that another mount changes. The room can still be taken twice during the second
or so that the news needs to go there and back, but that does not add up, since overwrites beyond a quota's worth count as growth.

**Test.** `quota-evaded-by-overwriting-on-another-mount`.

**Attacked.** The case was run again on a busy machine, and held. Other ways round the quota [were found](quota-evaded-by-ratcheting-rewrites.md).
