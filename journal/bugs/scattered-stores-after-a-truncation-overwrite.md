# Scattered stores to a shortened file overwrote another mount's bytes

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in bf66863b.

**How it showed.** After an `ftruncate`, a mapping made 40,000 separate stores. A byte that another mount wrote and synced between two of them was put back.

**Cause.** A file with a staged truncation was never [committed to make room for filler](scattered-stores-overwrite-other-mounts-bytes.md), lest a rewrite be seen half
done. Without room, whole pages were staged as if they had been stored.

**Fix.** Filler is kept as a bitmap, which has room for any number of stretches. With no room for more pages, up to 16,384 further stores are staged one by one.

**Cost.** [Some memory](mapped-save-is-half-done-after-a-crash.md).

**Test.** `scattered-stores-after-a-truncation-overwrite` and `scattered-stores-outgrow-a-truncation`.

**Attacked.** The first fix committed such a file early, at 65,536 stretches. That [left an ordinary save half done](mapped-save-is-half-done-after-a-crash.md), and was undone.
