# A rename onto itself waited for the quota

**Found by** seed 52 of `no_fault_makes_the_count_of_a_quota_drift`, at 23343817.

**How it showed.** A newcomer's rename of a name onto itself lasted from 9.181 s to 9.211 s and succeeded, though another mount had
moved the name away at 9.183 s. The first guess, that the newcomer had not been sent that change, was wrong.

**Cause.** The transaction ran at 9.181 s, when the name was there, so the answer was allowed. But the rename then took its own source
for a replaced file, and fetched the quota's record to see whether to charge it. The judge places a call that changes nothing
where it returns.

**Fix.** A rename whose two names are one inode replaces nothing, and returns at once. The judge could have tried such a call at
every point of its span, as it does a read, but that would have loosened it for the sake of a wait that has no use.

**Test.** `a_rename_onto_itself_looks_for_no_orphan_to_charge`.
