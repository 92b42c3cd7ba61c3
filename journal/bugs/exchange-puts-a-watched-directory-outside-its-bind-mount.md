# An exchange put a watched directory outside its bind mount

**Found by** a tester of the fixes to names and limits.

**How it showed.** After another mount exchanges two watched directories in a watched parent, a program below one gets ENOENT for ../file in a bind mount, EACCES under Landlock, and ENAMETOOLONG from /proc/self/fd.

**Cause.** [A fix](one-side-of-an-exchange-gets-no-move-self.md) renamed it into limbo, which is under the root, and left it there.

**Fix.** Naming it again as the replay ended did not help, so that fix was undone for directories.

**Cost.** The older bug was open again, until [each directory got a limbo](../limbo.md).

**Test.** `exchange-puts-a-watched-directory-outside-its-bind-mount`.
