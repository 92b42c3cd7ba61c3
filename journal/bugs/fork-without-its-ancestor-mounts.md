# A fork without its ancestor mounted, and gave `EIO`

**How it showed.** A bucket was replicated under another name. Its forks mounted, and every call then failed with no reason given.

**Cause.** A fork names its ancestors by URL, and first asked them for anything at the first read.

**Fix.** While a fork joins, it asks each ancestor for one byte of an object that it needs, or of up to three if those are not there. Reading the ancestor's head would not do: a worker's keys may not, and a fork that needs nothing more of an ancestor should still mount. A store that does not answer refuses nothing.

**Cost.** For each mount of a fork, one GET for each ancestor that it uses, and the first blocks of its index, beside the join.

**Test.** `fork-without-its-ancestor-mounts`.
