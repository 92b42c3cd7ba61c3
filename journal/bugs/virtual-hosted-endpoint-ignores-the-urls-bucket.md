# A virtual-hosted endpoint ignored the URL's bucket

**Found by** a tester of the operator's tools.

**How it showed.** With an endpoint that names its bucket, `tarn destroy s3://backups/v` destroys the live `s3://b/v`, and a copy "to another bucket" lands in the source's own.

**Cause.** With `AWS_VIRTUAL_HOSTED_STYLE_REQUEST`, an endpoint was used as it is for every bucket.

**Fix.** Such an endpoint is refused for a bucket that it does not name. Putting the bucket before its host was rejected, since the result could be a third bucket's name.

**Cost.** None.

**Test.** `virtual-hosted-endpoint-ignores-the-urls-bucket`.
