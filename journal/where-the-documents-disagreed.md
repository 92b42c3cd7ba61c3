# Where the documents disagreed

A reader of f13bc70f listed 21 places where the manual, the list of promises and the crates' pages differed. Where the manual promises more, it stands, and the difference is a bug.
These were judged by reading, but for X14 and X19, which were run.

| Id | Subject | Outcome |
| --- | --- | --- |
| X1 | What narrows promise 1 | Reliability now names the fast log, which is also a user's choice. The list has rows 301 to 351. |
| X2 | A call's 40 s | The manual stands. The longer waits are open bugs, with cases under `deadlines`. |
| X3 | How long a stall delays others | The README now has the manual's 2.5 s. The longer waits are in the known issues. |
| X4 | A closed port shortens a stall's 30 s | The manual stands. It takes a firewall that rejects, a replaced steward and a volume with no seat left or very many crashes. **No case yet.** |
| X5 | A rewrite on a full volume | No difference. A shell's `>` commits its truncation, and the manual says both that and that a commit frees room. |
| X6 | A `read` shows one commit | The manual stands, so its two bounds are bugs. **No case yet.** Its `ENOMEM` and `EIO` were not settled. |
| X7 | A full cache disk | The manual stands. `full-cache-disk-kills-a-mapper` holds, but `SIGBUS` at 256 MiB and a disk that fails to read are left. **No case yet.** |
| X8 | What a run holds | The manual stands: a run should refuse a writable standard input that it cannot hold. **No case yet.** `shutdown` and untraced servers were not settled. |
| X9 | A copy's memory | The 1.1 GB stays in the known issues. |
| X10 | A copy's later state | No difference: that state is still from before its command ends. |
| X11 | Rows 10, 68, 102 and 128 | The rows stand, and **still disagree** with the manual over a newcomer after an outage, and with the changelog over a cut-off create. |
| X12 | Deleting a pod | The row stands. One failure is fixed, and one has not come again. |
| X13 | A rollback's undo | Fixed: it stays for its day. |
| X14 | What stops `tarn umount` | Fixed: `umount-overlooks-a-containers-path-descriptor`. |
| X15 | An emptied fast log | The code keeps the manual's word, since it reads the anchor after every create. |
| X16 | What a restart loses | The manual stands. The four minutes are in the known issues. The lapse and the mapped descriptors were not settled. |
| X17 | Stores through a passed descriptor | No difference that harms: they are saved for the program that opened the file. |
| X18 | The agent before Linux 6.9 | **Here the manual gave way**, since such a kernel cannot replace a daemon: its mounts go without `--restart`. |
| X19 | Appends on a detached mount | `detached-mount-stops-committing-appends` holds with root. It was not run without root. |
| X20 | Bounds that only the list has | No conflict: the list promises more, and stands. |
| X21 | Storage | The benchmarks now mention history. **Here too the manual gave way**, and measures the limit from the largest size. Otherwise removing everything would drop the points that undo it. |

## The judges that were wider than the promises

| Judge | Now |
| --- | --- |
| The promise check excused a lock's wait for any stall nearby. | The stalled mount must have been using that lock. |
| After a replacement, the checker excused the next failure of any call on a path. | It must be an fsync's. |
| The simulator takes a mount's word that it has given up its id. | Unchanged. The word comes only at a steward's goodbye, or when a mount that is falling asleep gets none. |
