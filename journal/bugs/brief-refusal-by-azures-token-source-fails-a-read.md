# A brief refusal by Azure's source of tokens failed a read

**Found by** an independent hunt through e47d27c6.

**How it showed.** In a token's last five minutes, one 400 from its source gave `EIO` at once, and a steward resigned.

**Cause.** The library then asks for another before each request, and fails the request if it gets none.

**Fix.** No request asks the source any more. A task does, once a minute, and keeps the old token if it fails.

**Test.** `connectors/brief-refusal-by-azures-token-source-fails-a-read`.
