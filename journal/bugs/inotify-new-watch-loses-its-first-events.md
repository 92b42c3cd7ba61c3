# A new watch lost the events that an older one had been given

**Found by** the first hunt, at ae38934.

**How it showed.** One program watched a file, and another began to watch its directory. The second got no event for a save that followed.

**Cause.** A change was kept for watches that were yet to be discovered only if it concerned no known watch.

**Fix.** Every change is kept until each watch that is older than it must have been found, and is then raised on the newly found ones
(`Follower::catch_up`). A rename that one of its directories has already been told of is raised as a removal or a creation in the other.
If more changes came than can be kept, the new watches get an `ATTRIB`.

**Cost.** A watch on a file can get an event twice, just as another watch is added to its directory.

**Test.** `inotify-new-watch-loses-its-first-events`.

**Attacked.** In 25 rounds of six random renames between two directories, one of them newly watched, a copy that followed the events always ended up right.
