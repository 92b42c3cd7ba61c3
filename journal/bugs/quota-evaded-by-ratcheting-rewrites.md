# A rewrite's leeway could be had again and again

**How it showed.** A user emptied files on one mount while another gave their room to new ones, and then filled them all again in small steps,
with a truncation of an idle file before each. That stored 45 MB under a quota of 20 MB.

**Cause.** A rewrite may take the volume to its level at the last truncation, plus a leeway. Each truncation took the leeway that had been used into the level.

**Fix.** A mount counts how far its rewrites have raised the level, and has one leeway for all of them (`fs/src/quota/rewrites.rs`). It is never given
back, since two mounts could take turns to earn it.

**Cost.** On a volume that is well over its limit, a rewrite that overlaps another mount's can be refused once such overlaps have used up the leeway.

**Test.** `quota-evaded-by-ratcheting-rewrites`.

**Attacked.** The case was run again, and held. No other attack was tried.
