# A lapsed save failed another mount's saved file

**Found by** a tester of the fixes.

**How it showed.** A lapse took a truncation and a write. Another mount saved the file afresh, and its rename gave `EIO` once the first was back.

**Cause.** [Each lost commit](close-lost-to-a-lapse-is-never-told-to-other-mounts.md) barred every version with its predecessor's count of rewrites. The second's predecessor was lost too, and the other mount's rewrite took that count.

**Fix.** Only a file's first lost commit bars a whole count. A later one's predecessor is named with its random bits.

**Cost.** If only the truncation was stored, and another mount writes to the file before the first is back, that file is not barred.

**Test.** `lapsed-save-fails-another-mounts-saved-file`.
