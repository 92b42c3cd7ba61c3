# An identity, or a connection string's key, outranked Azure's signature

**Found by** an independent hunt through e47d27c6.

**How it showed.** A mount that was given a signature which may only read could write, as a pod's workload identity or with the account's key.

**Cause.** The library prefers a service principal, and a key, to a signature. Tarn passed it all that it found.

**Fix.** A secret in a variable drops the connection string's, and any secret drops the settings of an identity.

**Test.** `a_signature_gives_way_to_no_identity_and_no_connection_strings_key`.
