# A full cache disk killed a program with a large mapping

**Found by** a tester of others' leads, at f13bc70f.

**How it showed.** A program whose 32 threads updated a mapped file of 768 MiB got `SIGBUS`.

**Cause.** With no room on that disk, twins stay in memory, and a page is refused beyond 256 MiB. Room was made by dropping whole files, which waits for every page that a READ holds. So a READ could only be slowed, by 0.1 s each, and many threads outran that.

**Fix.** Room is made 4 MiB at a time, and a READ waits for it unless it holds a page of that block (`fuse/src/files/read/room.rs`). The drop can still wait for it through a third request, such as a truncation. So one READ of the whole mount goes ahead every 0.1 s.

At first a block included the pages between its twins. On a loaded machine the smaller case then failed in 5 runs of 5, we suppose because READs filled those gaps faster than room was made. While memory is short, a block now ends at its first gap.

**Cost.** Such a program waits for its pages to be written back.

**What is left.** If no block can be dropped for as long as those READs take to fill another 128 MiB, a page is still refused. That is 100 s with the usual read-ahead.

**Tests.** `full-cache-disk-kills-a-mapper`, and the smaller `many-faults-outrun-the-room-for-twins`.
