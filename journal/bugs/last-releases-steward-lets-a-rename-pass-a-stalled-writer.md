# The last release's steward lets a rename pass a stalled writer

**Found by** the author of [the fix for lost writes under that steward](last-releases-steward-lets-a-rename-publish-a-lost-file.md). It is still open.

**How it showed.** A rename put an empty file in place of a saved one, until the file's stalled writer was back and had committed.

**Cause.** A steward of f13bc70f keeps no register, and a mount takes over from it only for a loss. That entry says why.

**Test.** `last-releases-steward-lets-a-rename-pass-a-stalled-writer`.

**How it ended.** [No volume is shared with that release any more](../level-2.md), so the case has gone.
