# A seal could not be read from Azurite

**Found by** an independent hunt through e47d27c6.

**How it showed.** After two crashes the volume never mounted again.

**Cause.** A seal is confirmed by a 416 for its first byte. Azurite answers that range with 206 and `bytes 0--1/0`.

**Fix.** Two bytes are asked for, to which it too answers 416.

**Test.** `connectors/seal-cannot-be-read-from-azurite`.
