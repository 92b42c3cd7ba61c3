# A killed run ended an upload cleanly

**Found by** a tester of the clients.

**How it showed.** After SIGKILL of tarn run, a half-sent TCP stream ends cleanly at its server, and not with the promised reset.

**Cause.** The keeper killed the members while its gate still opened, so their sockets' closes went out as ends of file.

**Fix.** It shuts the gate first.

**Cost.** None.

**Test.** `killed-run-ends-an-upload-cleanly`.
