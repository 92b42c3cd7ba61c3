# A removed file still counted against the quota for a moment

**Found by** the project's tests, on a busy machine. `a_file_that_could_be_opened_again_counts_on_every_mount_and_any_other_stops_at_once` failed now and then.

**How it showed.** A program wrote, closed and removed a file, and its next `statfs` still counted the bytes, about once in 2,000 rounds. A write could likewise get `EDQUOT`.

**Cause.** Such a call waits for the kernel to forget the file. But the thread that handles the FORGET drops the file's charge only afterwards, and can be preempted in between.
By reading, the call also passed over a file whose RELEASE had yet to be handled, as if it were open.

**Fix.** The call waits for those releases too, and then itself takes off the charge of any file that is neither open nor held.

**Cost.** On a volume with a quota, `statfs` and a refused write can wait for up to 0.65 s more, if a nameless file is open and the mount is busy or its release is slow.

**Test.** `removed-file-counts-until-its-release`. Before the fix it failed in five runs of six, and after it in none of twelve. No test shows the wait for releases alone.

**Attacked.** Removed files were held by a descriptor, by `O_PATH`, by turns of the two, by a second name and in a socket, while two programs called `statfs` without pause. In 133 rounds none was seen uncounted while held, or stayed counted afterwards.
Beside an open nameless file, `statfs` and refused writes took under 5 ms, on a busy mount and while the file was reopened in a loop, and `statfs` did not wait in an outage. No attempt made a release slow, so the bound of 0.65 s rests on reading.
