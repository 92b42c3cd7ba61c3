# A steward that is leaving suspends a newcomer

**Found by** the simulator, with seed 906094174 at 5a015242. It fails in the same way at 9335c3d8.

**How it showed.** The steward was unmounted while requests to the store took up to 5 s, and a new mount waited 2.8 s for its welcome. The store became quick again, and the steward welcomed that mount and at once suspended it.
It resumed 0.4 s later, and its first call took 1.7 s. No call failed and nothing was lost: a newcomer has no locks or unsaved changes yet. It has been seen only in the simulator.

**Cause.** A steward that is looking for a successor demands a sign of life from every silent mount (`canvass`, in `steward/retirement.rs`). That includes a newcomer, which sends no heartbeats until it is welcomed.
The welcome resets `heard_at`, but leaves the demand (`steward/admission.rs`). A quick swap of the head takes away the allowance for a slow store, so the demand can be overdue before the first heartbeat arrives.

**Fix.** A mount [shows that it is waiting](../fitness.md#from-the-join-on) from its join on, and a welcome ends any demand for a sign of life.

**Test.** `a_steward_that_is_leaving_spares_a_newcomer_that_it_has_kept_waiting`, in the simulator. Its scene suspends the newcomer with 11 of 400 seeds, and with none if the steward stays.
