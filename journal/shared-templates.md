# How do the forks on a worker share their template?

**The problem.** Each fork held 80 MB of the same bytes in its own caches, and the first few each fetched the whole template. Pods shared nothing, since the disk cache went by ids in the head, which a tenant can forge.

## Options

- *A cache in the agent, with files handed to the kernel by passthrough.* It could also share the kernel's pages, and so gain up to three times in processor time. But no mount depends on the agent, which has no keys,
  and a file that is changed while it is open needs a way back. It was not built.
- **The disk cache that is there**, whose pages the kernel already holds once for all. It needed safe names, turns, and daemons that leave the bytes there.

## Names

`chunks/src/scopes.rs` has the rule. The endpoint and the holder's URL are now in every name, and three things had to be added to that.

- **Reading.** A forged head can name anybody's template. So a mount reads an ancestor's spans only once its own keys have read a byte there. It asks that as it starts anyway, so this costs a request and no trip.
  Asking for each object would cost a trip for each pack. So keys that may read only part of an ancestor's index, packs and hints can read the rest from the cache. The documented policy grants them together.
- **Planting.** Frames have checksums, and no signatures. So what a peer sends goes under the fork's own name, and so does all that is read after a detach. The price is that a workspace with many mounts warms a worker for others only by its share.
- **Collisions.** A slot's key has 64 bits, and a search against a whole cache of them is within reach. The slot's checksum now covers all 256.

## Turns

A fork locks some imaginary bytes of the cache's file while it fetches, and the others look every 8 ms. [The cache has no locks](disk-cache.md) because a paused process would hold them for ever, so a program waits 0.3 s at most, and a guess 3 s.

Guesses that nobody has read count as one user in the cache's fair replacement, whichever mount made them. That is the worker's one budget, and needed no new rule. It bounds the room that they take, and not the bytes fetched.

## Memory

Twelve forks import pandas and scipy, four at a time, from a template of 216 MB that is stored as 70. These are single, rough runs on three busy cores, and each daemon is weighed just after the last program has started.

| | Fetched, MB | A daemon's own memory, MB: median (range) |
| --- | --- | --- |
| e47d27c6 | 209 | 79 (67 to 115) |
| Turns, no spans kept that the disk has, and 4 MB of decoded chunks | 78 | 31 (27 to 41) |
| The same for streams, with room for 50 ms of decoding | 78 | 31 (25 to 38) |

The last row was a wrong guess at where the rest lay, though it stays for large files. A profile then showed about 8 MB in use. The rest is free memory in a dozen of glibc's arenas.
So a daemon now drops its inherited chunks after five quiet seconds, which also has glibc trim the arenas that held them. Eleven seconds after the import, the second and third of three forks then held 30 and 19 MB, against 34 and 26.
[With jemalloc](allocators.md#a-second-attempt) both held 12. **So the target of 20 MB is met only by a later fork that has rested.**
The daemon's processor time hardly changed: 1.0 s against 1.1.

**One decoded copy** exists only of large compressed chunks that are read here and there, as a mapped library is. A small file is decoded as quickly as it is copied. Each mount still has its own pages of what its programs map, 16 MB here, and its own blocks of the index.
