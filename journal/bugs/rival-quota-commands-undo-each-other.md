# Two `tarn quota` commands undid each other

**Found by** a tester of the operator's tools.

**How it showed.** One set the limit on bytes while the other set that on inodes. Both succeeded, and one limit was back at its old value.

**Cause.** `update` reads both limits and then has `Quotas::set` write both, in another transaction. `count` likewise writes no limits over whatever a rival has set.

**Fix.** `Quotas::update` lays the given limits over the stored ones in the transaction that holds the root's lease. The same transaction decides whether the volume must first be counted.

**Cost.** None.

**Test.** `rival-quota-commands-undo-each-other`.

**Attacked.** The case fails on 0c457dc2 and holds at 36ff6e0c. In 12 races for a first limit, none that had been set was lost, and the count was right. But a rival's `none` [failed the command with a false reason](rival-quota-command-is-taken-for-an-old-build.md), as it did before.
