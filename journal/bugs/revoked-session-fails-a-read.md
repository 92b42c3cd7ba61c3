# A revoked session failed a read

**Found by** a tester of the store's rules and of permissions.

**How it showed.** A read gives EIO when a mount's session is revoked, although new keys are already in their file.

**Cause.** A revoked session gets `AccessDenied`, and a request was repeated only after the codes for unknown keys.

**Fix.** After any 403 the source is asked again, and the request is repeated if it gives other keys.

**Cost.** With keys that can be renewed, a true refusal comes up to a second later, since their source is asked at most once a second.

**Test.** `revoked-session-fails-a-read`.
