# A long outage cut an upload short

**Found by** a tester of the clients, at f13bc70f.

**How it showed.** After an outage of six minutes, the last megabytes of an upload never came, and the status was 0.

**Cause.** At its bound the relay stopped reading. The rest lay in the member's closed socket, which the kernel aborts after some five minutes with a shut window.

**Fix.** A relay that is not reading looks every 30 s whether its member has closed the socket, and then takes the rest.

**Cost.** The keeper holds those bytes in the kernel's place, beyond its own bound: a socket's buffers for each such stream.

**Test.** `long-outage-cuts-an-upload-short`. `what_a_closed_socket_has_yet_to_send_…` in the gate's tests is the quick one.
