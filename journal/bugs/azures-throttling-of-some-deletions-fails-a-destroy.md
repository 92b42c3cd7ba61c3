# Azure's throttling of some deletions failed a destroy

**Found by** an independent hunt through e47d27c6.

**How it showed.** `tarn destroy` sent up to 1,000 deletions again and again, and gave up after 30 s.

**Cause.** One throttled deletion failed its whole batch.

**Fix.** Those are reported one by one, as S3's are, and only they are sent again.

**Test.** `connectors/azures-throttling-of-some-deletions-fails-a-destroy`.
