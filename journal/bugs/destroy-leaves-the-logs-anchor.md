# A `tarn destroy` that is repeated at the wrong endpoint can leave the log's anchor

**Found by** a developer who was working on related bugs, and first recorded in 93d07b0a.

**How it showed.** One run was interrupted just before it deleted the anchor, which is empty and is the last object of a fast log. The next had the wrong `TARN_LOG_ENDPOINT_URL`,
found an empty bucket of the same name, and succeeded. [No file's bytes can stay](destroy-repeated-at-the-wrong-endpoint.md).

**Cause.** A log whose last object has been deleted looks like one at another endpoint.

**Why no answer suits both.** Take two runs that are interrupted, one just before it deletes the log's last object and one just after. They leave the same head. Repeat the first at another store,
and the second at another address of the right store. Both repeats see that head, an address that the head has never heard of, and an empty listing. So both must fail, or both succeed.
This case wants the first to fail, and `destroy-interrupted-at-every-step` wants the second to succeed, so the two contradict each other. Leaving an object by which to know the store only makes that one the last.

Recording the endpoint in the head, and failing whenever it differs, would satisfy this case alone. It would refuse a correct repeat from any machine that has another address for the store, and send its
user to `--accept-loss`, all for an object of no bytes that holds nothing and blocks no name. So at first the other case won.

**Test.** `destroy-leaves-the-logs-anchor`.

**Why that was still a bug.** The proof shows that a repeat cannot be right in both histories, and not that it must claim success in either. With the address of the run that emptied the log in the retired head,
a repeat could tell that it has another address and sees no anchor, and refuse. What stands in the way is a choice: `destroy-interrupted-at-every-step` repeats at another address, because its first run goes through a proxy.
Where Tarn can tell, it must refuse, so the [verdict](../verdicts.md) of impossible was not accepted.

**Fix.** The swap that comes before the anchor's deletion records the endpoint at which it was seen. A repeat at another endpoint goes on if it sees the anchor, and otherwise fails.
`destroy-interrupted-at-every-step` now makes that one repeat at the first run's address, and requires every wrong repeat to leave nothing.
