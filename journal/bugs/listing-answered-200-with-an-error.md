# Any reply with status 200 was taken for the store's answer

**Found by** the first hunt, at ae38934.

**How it showed.** A listing that was answered with 200 and an `<Error>` document counted as empty, so cleanup deleted a snapshot's objects,
and a fork lacked closed files (`listing-answered-200-with-an-error`). A PUT that was redirected to a gateway's page counted as stored
(`put-redirected-with-303`). So did one that was answered with such a page directly, and a segment's reply that had lost its body read as a seal.

**Cause.** The S3 library follows redirects, and its parser ignores a document's root and has a default for every field.

**Fix.** Tarn builds the HTTP client itself, and follows no redirect (`s3/src/http_client.rs`). A successful reply must answer its request, or
the outcome is unknown and the request is sent again (`s3/src/answer.rs`):

- An object, or the acknowledgement of a PUT, has an ETag that looks like a digest or else a request id, and is no web page. An acknowledgement has no body.
- An object is empty only if it has the digest of nothing as its ETag, or the store says that it has no first byte.
- Each page of a listing is a whole `ListBucketResult` for the right prefix, and says either that it is the last or where to go on.
- The reply to a bulk delete reports on exactly the keys that were sent.

**Cost.** Each listing is parsed twice. Reading a seal or a log's anchor takes a second request on a store whose ETags are not digests, such as S3 Express.
A store that gives neither such ETags nor request ids cannot be used, but we know of none. The library's undocumented variables for timeouts, HTTP/2
and the pool of connections are no longer heeded. Those for proxies and certificates are.

**Test.** The two cases, and `crates/cloud/tests/local_store/gateway.rs`.

**Attacked.** The POSIX tests were run on SeaweedFS and moto, and a volume's whole life through a proxy that imitates S3 Express and KMS (random ETags, delete markers, padded replies). None of their replies was refused. Ceph and Amazon itself were not tried.
