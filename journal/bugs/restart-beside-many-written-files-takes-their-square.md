# A restart beside many written files took time that grew with their square

**Found by** a developer who followed up an independent hunt's note that 20,000 closes after a restart had taken 50 s.

**How it showed.** A daemon was killed under `--restart` with 24,000 written files open. Its heir computed for 15 s before it served.

**Cause.** The heir stopped the mount once for each file, and each time recorded the whole list of those files for its own heir.

**Fix.** It stops once for them all (`Mount::stop_for_all`). That restart takes 1.9 s of processor time, and one with 64,000 files 4 s in place of 204. The closes afterwards take 0.3 ms each, as other closes do.

**Test.** The case of this name, which is a long one.
