# UDP clients used up a keeper's descriptors

**Found by** a tester of the fixes. [Giving each client a twin](datagram-for-the-host-goes-to-a-members-socket.md) caused it.

**How it showed.** With a hard limit of 1,024 descriptors, a short outage made every `sendto` in a run give `EMFILE`.

**Cause.** No twin closes in an outage, and clients could have 2,048 whatever the limit.

**Fix.** They get at most an eighth of the keeper's descriptors.

**Cost.** Under a low limit, it is sooner that a client's port is only checked to be free.

**Test.** `udp-clients-use-up-a-keepers-descriptors`.
