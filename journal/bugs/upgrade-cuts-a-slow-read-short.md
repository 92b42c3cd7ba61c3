# An upgrade cut a slow `read` short

**Found by** a tester of the fixes to mappings and truncation.

**How it showed.** A slow read returns 9-43 of 100 MB and then end of file, if the file is rewritten smaller just after tarn upgrade has returned.

**Cause.** The fix of `large-read-on-a-slow-link-bars-an-upgrade` had the heir start such a call over, which it cannot if the file no longer reaches so far.

**Fix.** A drain lets go of a call only once its layout is in the estate, and the heir reads on from that.

**Cost.** An upgrade still waits for a slow call whose layout has had no room, or includes writes that are uploaded and not committed.

**Test.** `upgrade-cuts-a-slow-read-short`.
