# A killed guest ended an upload cleanly

**Found by** an independent hunt through e47d27c6.

**How it showed.** The peer read a clean end after half an upload.

**Cause.** The first keeper relays a guest's connections, and passed on the ends that its members' deaths caused.

**Fix.** Members are stopped first, and each of their sockets is set to reset at its close. Only then are they killed.

**Test.** `killed-guest-ends-an-upload-cleanly`.
