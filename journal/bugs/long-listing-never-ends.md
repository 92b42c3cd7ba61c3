# A listing was one request

**How it showed.** With 200 pages of 0.2 s, or a 503 for one page in 50, `tarn fsck` said that the store was not answering. One key with `//` under the prefix did the same. In a model of a versioned bucket, recovery passed over the delete markers of every segment that a lane had ever had.

**Cause.** All the pages were one request with one deadline. No `start-after` was sent, for the sake of S3 Express. And `object_store` refuses a whole page for one key that is not a path to it, and reads `key/` as `key`.

**Fix.** A backend reads one page, and each has its own deadline and retries. The page that was already parsed to check it is now the answer, and keys that no request could name are left out. `start-after` is sent, unless the bucket's name is a directory bucket's or the store has answered it with 501, as the local store's `express` profile does under any name.

**Test.** `long-listing-never-ends`, `delete-markers-hold-up-recovery` and `stray-key-stops-a-listing`.
