# The layout of the index

Every FUSE request looks something up under a mutex, so a hit has to cost about a microsecond. A
miss costs 20 to 80 ms for each fetch that has to wait for another. An idle mount has about 25 MB.

The figures are from `cargo run --release -p tarn-volume --example measure_index -- DIR [10]`, on a
Debian machine's `/usr/share` and `/usr/include` (59,277 inodes) and on ten copies of that index. The
store is in memory, so times are CPU alone. The machine was busy; lookups are the best of five rounds.

## Block size

| block | index | table of contents | hit | random `get` | ten times: table | random `get` |
| --- | --- | --- | --- | --- | --- | --- |
| 4 KiB | 2.33 MB | 12 KB | 322 ns | 1.4 µs | 100 KB | 26 µs |
| **16 KiB** | 1.94 MB | 3.8 KB | 300 ns | 3.3 µs | 33 KB | 48 µs |
| 64 KiB | 1.90 MB | 1.2 KB | 315 ns | 11 µs | 10 KB | 125 µs |

A hit costs the same at any size. A random `get` often misses the 8 MiB of decoded blocks that a mount then kept, and has to
decode one again. 16 KiB has nearly all the compression of 64 at about a third of that cost. 4 KiB
decodes faster still, but makes the index a fifth larger, and those bytes come from the store.

## Rows or columns

Storing each entry's key and value together (`7c1bcd2`) gave 2.05 MB. Storing all the lengths, then all
the key suffixes, then all the values gives 1.94 MB, and the decoder can take the values in one
copy. That is only 6%, but it is no more code, so columns stayed.

A decoded block has its keys whole again. That costs memory, and makes a lookup a plain binary search
with no restart points. Runs point weakly at their decoded blocks, so a hit needs no hashing, and a
lookup that is waiting for a second block keeps the first alive however small the cache is.

## How many runs

A fold merges its changes with the runs on top until it meets one that is more than *ratio* times as
large, and never touches the oldest. Here are 300 folds of 500 scattered inodes each, with no sweep:

| ratio | written by a fold, 59,000 inodes | 590,000 inodes | most runs |
| --- | --- | --- | --- |
| 2 | 35 KB | 48 KB | 7 |
| **4** | 47 KB | 68 KB | 4 or 5 |
| 8 | 76 KB | 103 KB | 4 |

Each run is one more request at mount, and one more search in every lookup: a hit goes from 0.3 µs
with one run to 0.5 with four and 0.8 with five, and the scan of a directory's tallies from 0.4 µs
to 1.0. Four keeps that within the microsecond. A fold takes about 3 ms at either size of volume.

There are no Bloom filters. The upper runs are small enough to be fetched whole, and a miss names
keys rather than blocks, so one load serves every run at once. Warming a one-run index took 2 GETs
at both sizes (1.9 MB and 1.5 MB, nearly all of it read-ahead). They used to be one after the other,
the table of contents and then the root's block; the root is always near the start, so now they go together.

## Tombstones

After `rm -rf`, asking whether the directory is empty would cross one tombstone for each file it had,
every time, and a cold scan would start over after every miss. An index never changes, so it
remembers the last 32 stretches in which it found nothing alive, and a miss among tombstones asks for
64 blocks of each run. With no cache at all, crossing 100,000 tombstones takes fewer than ten loads the
first time and two after that (`a_stretch_of_tombstones_is_crossed_only_once`).

## Quicker lookups

Once the path from the kernel was being trimmed, the index was about a twentieth of a daemon's time in
the main job, most of it in the binary search and its calls to `memcmp`. The search now compares the inode
and the tag as numbers first. The cache went from 8 to 16 MiB, since the decoded index of 66,000 inodes did not fit
in 8, and so every pass over the tree decoded all of it again. An idle mount still gives it back.
Three alternating runs of `measure_index`, least to most:

| 66,201 inodes | `get`, cached | scan of tallies | `get`, anywhere |
| --- | --- | --- | --- |
| one run, before | 197 to 206 ns | 237 to 245 ns | 5.6 to 6.0 µs |
| one run, after | 137 to 190 ns | 181 to 261 ns | 0.22 to 0.23 µs |
| five runs, before | 346 to 348 ns | 675 to 698 ns | 2.0 to 2.2 µs |
| five runs, after | 225 to 236 ns | 507 to 538 ns | 0.40 to 0.42 µs |
