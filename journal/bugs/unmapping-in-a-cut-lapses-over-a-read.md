# An unmapping during a cut lapsed its mount over a read

The unmapping of a closed file commits its stores, and waits for that only while the read lease lasts, since it holds pages. It then dropped the
commit. But a change that is dropped in flight has no caller to run it again, and so counts as returned. It had no second copy, and one
read of that file on another mount lapsed the whole mount.

Now the commit goes on as a task once it is in flight, so a suspension voids it and it runs again. It keeps the file's turn meanwhile, as an `fsync` in
flight does. We checked that a write-back which waits for that turn does not keep a mapping's other pages from being taken away.

Found by a review of the second copy.
