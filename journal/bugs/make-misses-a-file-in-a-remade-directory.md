# `make` missed a file in a directory that a stalled mount had made anew

**Found by** a developer, following up [the same bug for links](make-misses-a-link-in-a-remade-directory.md).

**How it showed.** A mount removed a tree, made its directories again, saved a new source in it, and stalled. Another built from the old source, and its output then looked up to date for good.

**Cause.** A redo dates a file afresh if others have read what its name used to mean. It knew a name by its directory's inode, and the new directory has another.

**Fix.** The redo notes which directory each new one stands in for, at any depth, and looks the name up there too (`Meanwhile::as_others_know`).

**Cost.** None.

**Test.** `make-misses-a-file-in-a-remade-directory`.

**Attacked.** With a tree that is remade twice, one that is moved aside and then removed, a source that is moved out first, and a save by rename. All hold. The bug remained [if the old tree is only moved aside](make-misses-a-file-in-a-directory-made-for-one-moved-aside.md).
