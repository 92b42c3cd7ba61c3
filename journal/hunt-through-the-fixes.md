# A hunt through the fixes

## Random calls against a model

Four throwaway programs made random calls on one to four real mounts, whose daemons could inspect their callers or could not. A daemon without root was only imitated, by dropping capabilities.

| What was compared | Calls, about |
| --- | --- |
| Sequences of 60 kinds of call from several processes, against tmpfs, with failures shrunk. Mounts took turns at close, fsync or unlock. Some runs added idle readers, signals, `tarn gc`, pauses, cuts and outages, and 37 ended by killing every daemon. | 600,000 |
| Interleaved stripes of one file, written at once by `write`, stores, holes and copies, and checked by `read`, mappings and `sendfile`. | 700,000 |
| Growing files, shared logs and rival rewrites, checked in the same ways. | 400,000 |
| Names and hard links in directories that other processes were moving and watching. | 600,000 |

No confirmed byte was lost or changed, and no daemon panicked. After the sequences a daemon had at most 8 threads and 38 descriptors. Two cuts lapsed a mount whose unsaved commit met another's, as documented.

They found [two ways to leave a living directory dead on one mount](bugs/removal-kills-a-directory-that-was-moved-away.md), [a stall in a moved directory](bugs/moved-directory-stalls-a-create-behind-a-rename.md),
[appends that failed after `sendfile`](bugs/sendfile-fails-the-next-unseen-append.md) and [a `truncate` that returned too soon](bugs/truncate-outruns-other-mounts-mappings.md).
`link-fails-beside-an-unlink` is open, and no fix has been tried.

These differences were left alone:

- A `flock` upgrade that does not block, and fails, keeps its shared lock. Linux drops it.
- A time that is set between a store to a mapping and its `msync` is replaced, as POSIX allows.
- While another mount's commit has not returned, a `read` can show bytes that are still beyond the end for a mapping or `sendfile`. A `stat` ends that.
- The position after an append is the kernel's guess if another mount has truncated the file, as it is if another has appended.
- Three renames of a directory that two mounts kept moving gave `ESTALE`, though the daemon could inspect them, and so did one before these fixes began. We did not trace that.
  Under a daemon that could not, such constant moves gave `ESTALE` in about every second run, and waits of up to 17 s.
