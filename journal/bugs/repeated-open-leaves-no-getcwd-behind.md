# A repeated open left `getcwd` behind

**Found by** a developer, after a review of the design had said that equal registers do not show the same call.

**How it showed.** A loop opened one path, through a directory that another mount kept moving back into a watched parent. For 2 s after each open that was right, the others left `getcwd` in that directory at its old place.

**Cause.** Such an open is turned back, so that the kernel walks its path again. Any call within 2 s that had the same registers and path was taken for the second try, and kept its stand-in.

**Fix.** [One record of second tries](../second-tries.md), which ends with a call's last request.

**Test.** `repeated-open-leaves-no-getcwd-behind`, which failed 4 runs of 4 before.
