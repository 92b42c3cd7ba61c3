# `sendfile` fails while its file shrinks (open)

**Found by** the history checker, in `races` and `powerless`.

**How it showed.** `sendfile` gave `EINTR` on a healthy mount while another shrank the file.

**Cause.** The kernel asks for a page that now lies beyond the end, and the daemon fails that READ. An answer with no bytes would leave a page of zeros, which a caller could send if the file grew again before it looked at the size.

**Tried.** Only to repeat it, on Linux 7.3. Four threads beside 300 truncations met no error in 13 runs, and nor did 16 threads that waited on a cut-off mount while the file shrank.
Nor did a scene with no race in it. The reader's daemon was paused, its `sendfile` was seen to wait in `filemap_get_pages` for a page in the middle of the file, another mount cut the file to one page, and the daemon was resumed. The call returned 0 in 3 of 3 runs.
No fix was built: the one that is known trades this error for a rare wrong answer, and could not have been tested.

**Test.** `sendfile-fails-while-its-file-shrinks`, which is listed as expected to fail, though it has yet to.
