# `make` missed a link in a directory that a stalled mount had made anew

**Found by** a tester of names, directories and stalls, attacking [an earlier fix](make-misses-old-times-put-in-place.md).

**How it showed.** A mount ran `rm -r links; mkdir links; ln -s ../2 links/in`, and stalled. Another built from the old `links/in`, and its output then looked up to date for good. So it was with a hard link, and with a rename into the new directory.

**Cause.** Such a call waited for the store only if its own name had an unsaved change (`Names::is_unsaved`). A name in a new directory has none, though its path has.

**Fix.** A mount remembers each directory that it makes under a name with an unsaved change, and the new ones below it. Such a call in one of them waits until that name is stored (`fs/src/names/remade.rs`).

**Cost.** The first link after `rm -r x; mkdir x` waits for one PUT.

**Test.** `make-misses-a-link-in-a-remade-directory`. With no stall, the output is right.

**Attacked.** With three levels of new directories, one that was moved aside, one that had been a link, a hard link and a rename. All hold, and failed before. `cp -p` and `tar` hold too.
