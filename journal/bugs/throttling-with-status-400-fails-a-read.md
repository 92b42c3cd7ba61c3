# Four things that the S3 client took wrongly

All were found by reading the client against its library and the service's documents. None has been run against Amazon.

| Fault | Fix | Test |
| --- | --- | --- |
| Throttling with status 400, as KMS gives it, was final. | Codes are compared without `KMS.` and `Exception`, against a fuller list. | `throttling-with-status-400-fails-a-read` |
| The library renews a directory bucket's session under a lock, so one lost request blocked all others. | That request has a deadline of 1 s, which doubles with each miss. | in `transport.rs` |
| Any endpoint turned Express mode off, even the regional one that a fast log inherits, and `--xa-s3` was not known. | A directory bucket is reached in its zone at any endpoint of Amazon's. At another maker's it stays an ordinary bucket, since the library would send its session request to Amazon. | in `route.rs` |
| The default endpoint was wrong outside the main partition. | The domain follows the region. | in `route.rs` |
