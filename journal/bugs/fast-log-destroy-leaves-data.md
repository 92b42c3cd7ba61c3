# A repeated `tarn destroy` left the fast log behind

**Found by** the first hunt, at ae38934.

**How it showed.** One run was interrupted while it deleted the log. The next succeeded, and files' bytes stayed in the log's
bucket for ever.

**Cause.** The stand-in that replaced the head did not name the log. A fork's retired head did, but a second run did not look.

**Fix.** A volume with a fast log is destroyed as a fork is, by retiring its head. The log is taken out of that head once it has
been deleted, and nobody replaces a head that still names one.

**Cost.** One more PUT and a few more reads. There is no new format, but the retired head has format 3. If an earlier version
retired a forked volume that had a fast log, its name is freed not by the end of its last fork, but by one more `tarn destroy`.

**Test.** `fast-log-destroy-leaves-data`.

**Attacked.** A second run at the wrong endpoint, where the bucket lists as empty, [succeeded and left the log](destroy-repeated-at-the-wrong-endpoint.md).
