# A read of many chunks' slivers kept all those chunks in memory

**Found by** a developer who was working on related bugs, and first recorded in 365ca90a.

**How it showed.** A file had been overwritten a thousand times, so that one byte was left of each chunk. A read of those 1,000 bytes took 844 MiB of the daemon's memory. It had taken 47 MiB.

**Cause.** Since a read [decodes each chunk once](other-mounts-commits-starve-scattered-stores.md) for all its parts, it still had that chunk when it yielded after a part. Meanwhile the other chunks were decoded, up to 4,096 of them.

**Fix.** It yields after a chunk's last part, once it has let go of the chunk.

**Cost.** None.

**Test.** `read-of-slivers-holds-their-chunks`.

**Attacked.** Eight threads read a file with slivers of 600 chunks and 3,000 scattered bytes, directly and not, from a store that took 5 to 40 ms. The bytes were right, and the daemon grew by 131 MiB, against 161 MiB at 71999aae.
