# What we take from the S3 library, and what we do not

`object_store` signs and parses S3 requests well, but three of its habits do not suit a commit
protocol. We found them by reading its source, and measured no alternative.

**It retries conditional writes**, so a write whose reply was lost comes back as "already exists".
Retries are off. `tarn-store` does them instead, above an interface that the simulator can stand
behind, and reads back before it calls a create lost.

**Its errors lose the reason.** The status and S3 code of a failed request sit in a private type,
and a missing bucket arrives as a missing object. Matching on the text of messages would break
silently with an upgrade. Instead a thin HTTP layer beneath the library turns every failed reply into
a type of our own, and passes up the `Date` header, which gives an object's age by the store's clock.
Only `404 NoSuchKey` means that an object is absent: a bare 404 may be a proxy's, and is retried.

**It does not read profiles**, nor run `credential_process`. Keys in the environment are used as they
are, with no task started. Everything else goes through `reqsign`'s standard chain,
in a task that renews at half of the remaining life and keeps the old keys while renewal fails, so
that a swap of `head` never waits for a token service. We chose it over the AWS SDK's chain because it
brings few dependencies and can use our HTTP client. Profiles, `credential_process` and container
roles have tests; web identity and instance roles were tried by hand, against a stand-in whose keys
lasted 20 s; SSO and assumed roles are the library's, and have not been run.
