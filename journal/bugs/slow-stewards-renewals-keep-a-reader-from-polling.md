# A slow steward's renewals kept a read-only mount from polling

**Found by** the simulator, in `a_read_only_mount_does_not_wait_for_a_successor_whose_store_crawls`, when another change had given its seeds a new meaning.

**How it showed.** A read-only mount's `stat` took 19 s beside a successor whose store took up to 5 s for each request.

**Cause.** Such a mount polls once it has waited 2.6 s for a welcome, and any renewal ends that. Renewals took about as long, and twice in a row one landed just as the polling began.

**Fix.** A mount whose polling is ended within half a second polls once more, before it waits again (`coordination/src/election.rs`).

**Cost.** None.

**Test.** `a_read_only_mount_whose_polling_is_cut_short_polls_once_more`.
