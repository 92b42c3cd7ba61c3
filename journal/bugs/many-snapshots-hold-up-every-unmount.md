# Many snapshots held up every unmount

**Found by** an independent hunt through e47d27c6.

**How it showed.** With 1,000 snapshots of different states, an unmount that had a pack to delete took a minute, and gave up on leaving in good order.

**Cause.** A deletion walked the whole index of every pin, one after another.

**Fix.** Pins share most of their runs, so each run is read once, side by side, for the objects that it mentions (`upkeep/src/mentions.rs`). A pack in the pin's pack table is used, and one that no run mentions is not. Only any other takes a walk. That unmount took 7.5 s.

A purge's last check still walked each pin, to know that every one could be followed. It now takes the same path as a deletion, and fails wherever that would spare an object only out of doubt.

**Test.** The case of this name, which is a long one.
