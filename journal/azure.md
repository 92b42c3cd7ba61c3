# What does Azure need?

**The problem.** Tarn spoke only S3, and JuiceFS and ZeroFS also run on Azure.

**The decision.** One backend serves both, over `object_store`'s two clients. Its rules for empty ranges, for seals and for a lease that ends before a request leaves are the same for either, so a second backend would have repeated most of the first.
What differs is in `s3/src/azure.rs` and `azure_answer.rs`: the settings, and the check that a reply is the store's answer.

| What differs | What is done |
| --- | --- |
| A lost create is `409 BlobAlreadyExists`, and throttling is `503 ServerBusy`. | They are classed as S3's 412 and `SlowDown`. |
| An ETag is no digest, so it does not show that a blob is empty. | Each seal takes one more GET, as on S3 with KMS. |
| A batch of deletions answers 202, and the library takes a blob that the reply leaves out for deleted. | The reply must report on each, and any status but success or `BlobNotFound` is the request's. |
| Only the latest versions can list from a key, and Azurite ignores that. | Listings start at the beginning, as in a directory bucket. |
| The library asks for tokens through the same client, under a lock. | Such a request skips the check, and has 3 s. It is not renewed in the background as AWS's keys are, so a slow source stalls a mount about once an hour. |

**Confined callers.** With an account and no secret, the library uses the machine's identity. And a head can name a log in either kind of store, whatever the volume's own URL is. So the agent and the CSI driver drop Azure's settings
unless they come with a secret, and keep a caller who gives only Azure's from AWS's roles.

**A wrong guess.** I first tested with a signature for the account, and every deletion gave 500. Azurite has no rule for such a signature in a container's batch. One for the container works, and is the narrower.

**Not tried:** Azure itself, a token that a store accepts, a service principal, workload identity, and a hierarchical namespace.

**One failure is not explained.** With eight tests and other load on three cores, 130 of 131 POSIX tests passed. In `posix/random.rs` one mount gave up, saying that the store was swamped. Its log was not kept. Four more runs, three of them crowded, passed with no
warning in the logs that were kept. Azurite is one thread, and took about 2 ms of processor time for a PUT.
