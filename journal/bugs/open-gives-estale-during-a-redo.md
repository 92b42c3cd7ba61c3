# An open for writing failed with ESTALE while another mount was resuming

**Found by** a developer who was working on related bugs, and first recorded in e0249bee.

**How it showed.** A mount came back from a stall, and was storing its changes again. On another, opens of an unrelated file failed with `ESTALE`: 296 times
while its directory's mode was being set in a loop, and once while the file was being replaced by renames.

**Cause.** [An open checks its lookup](resumed-change-overtakes-an-open.md) during a redo, and has the kernel start again if the name or a directory above has changed.
The second attempt was checked too, and the kernel starts again only once.

**Fix.** A name makes an open start again at most once, until a lookup finds that no writer is absent (`crates/fs/src/lookups.rs`).

**Cost.** After that once, a redo that comes between the lookup and the open of that name is not caught.

**Test.** `open-gives-estale-during-a-redo`.

**Attacked.** Six programs opened files at once during the redo, three of them the same file under two names. None got `ESTALE` in six runs.
