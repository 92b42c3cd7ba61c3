# A watch on a new directory missed what had followed it

**Found by** a tester of real programs.

**How it showed.** After another mount had made nested directories, @parcel/watcher 2.6 missed every edit in them, in 3 of 3 tries and in none on a local disk.

**Cause.** It watches a directory when it hears of it, and does not list it. That news comes up to 0.7 s late, when the changes inside have been passed over already.

**Fix.** Changes are kept for 5 s. A new watch on a directory that has lately come into a watched one hears all that has happened in it since. The watcher then missed none of 3.

The same tester saw misses after a directory was quickly replaced. chokidar showed none in 12 tries. Node's recursive `fs.watch` still misses 3 of 3, but it missed 2 of 6 on a local disk too.

**Cost.** A watcher that does list new directories hears of their first names twice. A watched mount keeps its 50 ms timer for 5 s after a change.

**Test.** `watch-on-a-new-directory-misses-what-followed-it`.
