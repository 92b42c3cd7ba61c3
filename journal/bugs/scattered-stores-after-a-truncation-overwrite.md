# Scattered stores to a shortened file overwrote another mount's bytes

**How it showed.** After an `ftruncate`, a mapping made 40,000 separate stores. A byte that another mount wrote and synced between two of them was put back.

**Cause.** A file with a staged truncation was never [committed to make room for filler](scattered-stores-overwrite-other-mounts-bytes.md), lest a rewrite be seen half
done. Without room, whole pages were staged as if they had been stored.

**Fix.** Such a file is committed early too, but only at 65,536 stretches, where the same number of writes would have it committed. A file has room for half as many again, which
also serves while a `write` call or a failed commit stands in the way. With no room, up to 16,384 more stores are staged one by one. A file that has been emptied has no filler, and
is still never committed for it.

A bitmap for each page would save memory, but not lift the bound. Filler that gives way leaves the stores as fragments, and those must fit in one commit.

**Cost.** Other mounts can see a file that is shortened and then rewritten through a mapping half done, once that has changed 65,536 separate stretches.

**Test.** `scattered-stores-after-a-truncation-overwrite` and `scattered-stores-outgrow-a-truncation`.
