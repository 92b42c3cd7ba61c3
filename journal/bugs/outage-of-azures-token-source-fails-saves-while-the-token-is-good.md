# An outage of Azure's source of tokens failed saves

**Found by** an independent hunt through e47d27c6.

**How it showed.** A save waited for 40 s and gave `EIO`, though the store was well and the token was good.

**Cause.** In a token's last five minutes, the library asks for another before each request.

**Fix.** It is that of [the brief refusal](brief-refusal-by-azures-token-source-fails-a-read.md). The library does not say when a token ends, so renewal begins four or five minutes before, and not at half of its life as for AWS.

**Test.** `connectors/outage-of-azures-token-source-fails-saves-while-the-token-is-good`.
