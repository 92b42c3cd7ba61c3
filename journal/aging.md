# Volumes that age: prefetch by subtree, packs in the tree's order, and history after a pause

## The problem

On a real tree of 83,500 files, a task that opened 1.4 MB fetched 218, since [all small files](cold-reads.md) were fetched or none. After 16 visits that each replaced 2% of the files, one package took 263 GETs for 6.
And a paused volume kept its last day of history for ever, at 5.1 times its live bytes.

The figures below are from `tarn-bench micro unforeseen aged paused`, whose workspace has 70 MB of small files. The real tree was not run again. They were taken on three busy cores, so the times are rough, and every byte was checked.

## Prefetch by subtree

The rule for renting skis now applies to each subtree around a miss, and the largest that passes is fetched. The tree comes from the listing of the index that was made already, since each inode names its directory. So the file system tells the reader nothing.

That rule puts no price on bytes: one wait of 60 ms pays for 24 MB. So guesses also have an allowance of 24 MiB plus twice what has been read, of which one may take half.
It is lifted if under eight reads come to each miss and no child of the subtree has over half of the misses, or if the hint has foreseen many surprises. Scattered reads thus still get everything, as before.

| 900 reads in three packages, of 3.4 MB (two runs) | Fetched, MB | GETs | Time, s |
| --- | --- | --- | --- |
| All or none | 69; 69 | 35; 46 | 1.19; 1.19 |
| By subtree | 12; 24 | 16; 26 | 1.24; 1.41 |

The aim for bytes was 42 MB, and is met. The aim of being no slower is not shown: each package still costs its own first wait.

**A wrong guess** was that this would be enough. With each package spread over ten packs, a test still fetched 62 MB of 160, because [read-ahead](read-ahead.md) ran on beyond each directory into other packages. A read that finds its chunk in a fetched subtree now triggers none.

**The main job** fetches what it did. In three cold rounds on three mounts, it made 138 to 176 GETs for 159 to 177 MB, against 139 to 176 for the same bytes, and took 32.5 to 35.1 s against 32.5 to 36.4. It reads enough of its large files to earn all the small ones.

## Packs in the tree's order

- A compaction packs what it moves in the tree's order. A checkpoint, which does not read the index, goes by the numbers of directories, which is that order for an imported tree.
- A visit's pack can be too large and too full to be emptied for space. So the tree's order is cut into regions of about 1 MiB, and packs that have under a third of the regions which they touch are merged once they lie four deep. That leaves one, so the same bytes are not moved at every compaction.

Only the choice of packs and the order of their chunks have changed, so a pack is given up through the same history and audit as before.

| One package of 3.1 MB (one run each) | GETs | Fetched, MB | Time, s |
| --- | --- | --- | --- |
| Fresh | 7 | 6 | 0.9 to 1.0 |
| After 16 visits: before | 48 | 86 | 3.3 |
| The same, with both changes | 12 | 10 | 0.8 |
| After `tarn gc`: before | 45 | 85 | 1.8 |
| The same, with both changes | 10, and 12 in another run | 9 | 0.7 |

The aim was 14 GETs. We did not measure the two changes apart. The visits uploaded the same 105 to 108 MB, and `tarn gc` took the same 6 s.

**Scattering makes no compaction due.** Between two, each visit can add a request for a package, and a fork never moves what it has inherited. We weighed a compaction at every eighth pause, and did not build it: it costs more requests than it saves, and those that it saves are made side by side.
Our first measure of depth divided by the bytes of all small files, and so missed it wherever a directory was larger than a region.

## History after a pause

Nothing runs for a paused volume, so something must visit it. `tarn list --sizes` thins a copy of the history as a steward would, and adds what emptying packs would free. `tarn gc --all` collects the volumes for which that is a twentieth of their bytes.

| After 16 builds of 64 MiB, with a window of 40 s | Stored over live | Reclaimable over live |
| --- | --- | --- |
| Once the window has passed | 16.0 | 15.0 |
| After `tarn gc` | 1.00 | 0 |

The estimate does not read the forks' pins, so a template is collected once for nothing. Each run of `--all` reads the index of every paused volume, which has not been timed on a large fleet.
