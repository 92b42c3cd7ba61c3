# The agent reached Azure in two ways that nobody had asked for

**Found by** an independent comparison of the manual with the code.

**How it showed.** By reading, root's request with an account and no secret got the machine's identity, and lost a token service of its own. And a member's `TARN_LOG_AZURE_` variables sent the log's requests to the public address of any account that they named.

**Cause.** Only AWS's metadata service was turned off by default, and `IDENTITY_ENDPOINT` and `IDENTITY_HEADER` were not sent to the agent. A log with any Azure variable of its own inherits none, the operator's endpoint included.

**Fix.** The agent refuses such a request unless it has `AWS_EC2_METADATA_DISABLED=false`, and both variables are sent. A confined log is given the operator's endpoint.

**Test.** `the_machines_identity_in_azure_must_be_asked_for` and `a_log_in_azure_is_reached_by_the_operators_endpoint`, in `crates/cloud/src/confinement.rs`. They send no request, since the bugs lead to hosts that are not ours.
