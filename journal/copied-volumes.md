# A copy of a volume is another volume

The fleet benchmark needs 40,000 volumes, hundreds of them used. Importing and using each took six
minutes and 20 GB for a third of that. Copying one volume's objects to other prefixes is far cheaper,
and the operations guide already recommended it as a backup. Before relying on it we asked what two
copies have in common: the volume id, the secret, and the next writer id. That was two bugs.

**Wrong bytes.** Both copies' next writer stores `pack/<writer>/<number>`, holding chunks with the
same ids. The disk cache is keyed by volume id and object, and a frame is checked against volume id
and chunk id, so every check passed. We wrote a different 64 MB file to each copy and read both
through one cache directory, which is the default on one machine: the second read returned the first
file. Our first try, with 20 MB and the writer using the cache too, did not show it.

| Fix | Two copies side by side | A backup restored to the same URL |
| --- | --- | --- |
| put the URL in the cache's key | right | still wrong |
| **count a writer's packs and chunks from a random base** | right | right |

The second is one line, changes no stored structure, and is what upkeep's objects already did. A
stale span of a segment can still be found in the cache, but its chunks fail their check and are
fetched again.

**The wrong steward.** If a steward dies and a mount of the other copy takes its port, which a fixed
`--listen` makes certain, a newcomer dials it, passes the handshake, and joins the wrong volume. We
found this one by reading. The key that mounts prove to each other is now derived from the secret and
the URL. The price is that mounts which reach one volume under two names take each other for dead.
That is safe, and the operations guide warns of it.

`crates/tarn/tests/life_cycle/copies.rs` has both cases, and bdcc189 the fixes.
