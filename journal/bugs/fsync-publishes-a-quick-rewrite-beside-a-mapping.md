# An `fsync` published a quick rewrite beside a mapping

**Found by** [the checker](../last-checks.md#the-checker), in every run of `races`. f13bc70f does not have it.

**How it showed.** Several mounts rewrote and synced one file. Readers found it empty, or two rewrites of under a second were mixed.

**Cause.** [The register](../register-of-unsaved-writes.md) brought this bug. An `fsync` recalls the file's token, and then asks each mount that may have it mapped to save it. Pages that were filled beside an `O_RDWR` descriptor count as mapped, as after the checker's `sendfile`.
The recall gives a rewrite its second, but the question had whatever was staged committed at once. So an `O_TRUNC` that came between the two was published. A rename, a link and a grant ask in the same way.

We had blamed the recall, wrongly: without the mapping the case held, and with it 28 to 30 of its 30 rewrites were seen empty.

The two other failures of the checker fit this. In `powerless` 358820, a rewrite of 0.58 s was committed before its last `ftruncate`, which then lengthened another's bytes with zeros. In `upgraded-races` 734898, the file was empty just after one mount's `fsync`, within another's rewrite of 0.54 s.

**Fix.** The answer waits for a rewrite as a recall does. It is given at the file's next commit, since whatever is staged after that was written after the question. Otherwise the second would run out in the middle of a later rewrite.

**Cost.** Such a call waits for up to a second more for a mount that is rewriting the file. That includes one that has just come back from a stall, or that cannot commit.

**Test.** `fsync-publishes-a-quick-rewrite-beside-a-mapping`.
