# With 60,000 mapped files, a paused daemon's mappings showed old bytes

**Found by** a tester of others' leads, at f13bc70f.

**How it showed.** Up to 0.08 s after another mount's close had returned, a mapping still had the old bytes.

**Cause.** The sentinel begins a fixed time before the read lease ends, and takes the pages away file by file.

**Fix.** At most 8,192 files that are being read have pages (`fuse/src/files/read/paged_files.rs`). The next one has those of a sixteenth dropped, closed files first and then any. The sentinel has a list of them, and begins there.
To begin sooner would not do, since a mount may have 524,288 handles, and a read lease lasts only 1.6 s.

**Cost.** A program that keeps using more mapped files than that reads their pages again, from the daemon's cache. In one run on a busy machine, a pass over 9,000 took 0.26 s to read and 1.6 s to store, against under 0.01 and 0.8 before. Dropping the oldest eighth, as we did at first, took 1.1 and 2.4.

**What is left.** The sentinel still reads its list of all handles first, and nothing bounds the pages of one file. Neither was measured at its limit.

**Tests.** `many-mappings-show-old-bytes`, and the smaller `only-so-many-files-keep-their-pages`. The first is a race, and held in our one run without the fix too. The second failed without it.
