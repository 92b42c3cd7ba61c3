# A refused create emptied another mount's file

**Found by** the developer who mended refused opens, by reading.

**How it showed.** Another mount linked a saved file to a name just as a sandboxed program opened that with `O_CREAT | O_TRUNC`. Landlock refused the open, and the file was empty. This showed only once refused opens were no longer taken back.

**Cause.** A CREATE that finds its name taken opens that file and empties it, before the kernel asks Landlock.

**Fix.** If the file has bytes, [the kernel is made to start again](../truncating-opens.md#the-choice). It does that only once, so two such races in one call still empty the file.

**Cost.** A second walk of the path, after such a race.

**Test.** `refused-create-empties-a-rivals-file`.
