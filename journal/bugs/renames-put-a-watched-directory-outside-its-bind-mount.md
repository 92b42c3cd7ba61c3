# Two renames put a watched directory outside its bind mount

**Found by** a tester of the fixes to names and limits.

**How it showed.** Two plain renames of a watched directory, whose middle name is used again, give programs below it ENOENT, EACCES and ENAMETOOLONG.

**Cause.** [A fix](one-side-of-an-exchange-gets-no-move-self.md) renamed it into limbo, which is under the root, and left it there.

**Fix.** Naming it again as the replay ended did not help, so that fix was undone for directories.

**Cost.** The older bug was open again, until [each directory got a limbo](../limbo.md).

**Test.** `renames-put-a-watched-directory-outside-its-bind-mount`.
