# An ended loss came back and failed a saved file

**Found by** a tester of the fixes to losses and lapses.

**How it showed.** A job loses its output on one mount, and is run again on another a minute later. When the first mount wakes, the saved file's chmod, link and fsync give EIO on the second.

**Cause.** An heir did not know which versions lacked its predecessor's writes, so it named all, and named them again at each join.

**Fix.** The estate has the versions that lack each file's staged writes.

**Cost.** With `--restart`, one more entry is written to the estate and removed for each commit.

**Test.** `ended-loss-comes-back-and-fails-a-saved-file`.
