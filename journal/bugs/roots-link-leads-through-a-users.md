# Root still followed a user's links: behind its own, and in an export

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 10504812.

**How it showed.** If the path of the log, the pid file or the cache had a link of root's that pointed into a user's directory, that user again chose which file
root wrote. And by a link at or above the target of root's export, a user came to own any empty directory, with their own files in it.

**Cause.** The text of a trusted link was handed to the kernel whole, which followed whatever it met. The export did not guard its path at all.

**Fix.** A link's text is walked a name at a time too, and the export finds its target by the same walk (`volume/src/guarded_path.rs`). Another user's link is followed only
if it ends at something that this user owns, so an export through somebody's link to their own disk still works. So again does root's link to a log that is yet to be made.

**Cost.** An export refuses a path with another user's link to what is not theirs.

**Test.** `roots-link-leads-through-a-users` and `export-follows-a-users-link`.

**Attacked.** A link to a user's own directory, [as seen in their mount namespace](link-leads-into-a-users-namespace.md), still led to root's.
