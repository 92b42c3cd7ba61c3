# A busy daemon kept growing

**Found by** a tester, and traced with a heap profile.

**How it showed.** Eight threads on two mounts replaced and read 1,600 small files, at about 500 operations a second. The steward's daemon had 180 MiB after 2 minutes, 224 after 11 and 252 after 26.

**Cause.** Two of jemalloc's profiles, 15 minutes apart, put 17.6 MB of the steward's growth in `LeaseTable::update`, and 3.3 MB of the other mount's in `Holdings::add`. Most of the rest was in the cache of chunks.
After 20 minutes, `tarn status` showed 44,000 shared leases for each mount. Every recall cuts a gap into a lease, and nobody asks again for a removed file's keys. A mount gave idle leases back only if they lay within one inode.

**Fix.** Beyond 8,192 leases, a mount gives back wider ones too, the lowest inodes first (`Holdings::clutter`). Under the same load, the steward then counted between 8,400 and 9,700 for each mount, from the fourth minute to the seventh.

**Cost.** A mount that has more must ask again for those that have been idle.

**Test.** `idle_leases_that_span_inodes_do_not_pile_up`. A real mount takes minutes to get so many. Replacing a single file 8,000 times, while another mount read it, left only five.
