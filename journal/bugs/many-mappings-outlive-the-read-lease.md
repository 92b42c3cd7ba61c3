# With thousands of mapped files, some pages outlived the read lease

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 431e07f4.

**How it showed.** A mount with 6,000 mapped files was cut off. When another mount's close returned, 3,861 of them still had their pages.

**Cause.** [Revoking](stale-pages-after-stall.md) started a thread for each file, and only about 1,000 start in the 200 ms that it has.

**Fix.** Each thread goes on to the next file, and more are added while any is left, since one file can hold a thread up. 3,000 files now take about 50 ms, not 600.

**Cost.** None.

**What is left.** At that rate, over 10,000 files would still be too many, so their number [is bounded](many-mappings-show-old-bytes.md).

**Test.** `many-mappings-outlive-the-read-lease`.

**Attacked.** The case was timed in 21 runs at a load of over 100 on 32 processors, 15 of them three at a time on two processors. No page was left, and the last had gone at least 270 ms before the close returned.
A daemon that gets no processor for that long is [a paused one](stale-pages-after-stall.md).
