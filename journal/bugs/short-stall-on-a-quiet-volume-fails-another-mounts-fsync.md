# A short stall on a quiet volume failed another mount's fsync

**Found by** an independent hunt through e47d27c6.

**How it showed.** The fsync of a file that a stalled mount had mapped gave `EIO` after 5 s.

**Cause.** A sealed mount counted as at work until its read lease had run out, which takes 7 s on a quiet volume.

**Fix.** The roster says who is being suspended, and that time does not count. A steward of 0.2.0 does not say so.

**Test.** The case of this name.
