# A new link to an open file raised no CREATE

**Found by** a tester of real programs.

**How it showed.** If another mount hard-links a file into a watched directory, the watcher gets no CREATE while any program on its mount has that file open under its other name.

**Cause.** The replay must not contradict a name that the kernel has. It knew only whether the kernel had the file, by any name.

**Fix.** Each node has a Bloom filter of the names under which it has been shown, or to which this mount has moved it. A false positive gives `MODIFY`, as before. So does any file that an heir has taken over from f13bc70f, and one that has been used under dozens of names.

**Cost.** Eight bytes for each node.

**Test.** `new-link-to-an-open-file-raises-no-create`.
