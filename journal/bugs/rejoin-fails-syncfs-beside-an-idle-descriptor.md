# After a rejoin, an idle descriptor failed every `syncfs`

**Found by** a review of the design, at f13bc70f.

**How it showed.** Its file had lost nothing, and one fsync through it mended the fault.

**Cause.** Nothing resumed old handles for a `syncfs`.

**Fix.** It resumes each file's handles first, as an fsync does.

**Cost.** None before a lapse.

**Test.** `rejoin-fails-syncfs-beside-an-idle-descriptor`.
