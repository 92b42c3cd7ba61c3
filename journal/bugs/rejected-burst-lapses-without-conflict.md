# A cut by a firewall that rejects lapsed a mount with no conflict

A mount was cut off amid a burst, and the others worked only in other directories. If its packets were dropped it carried on. If its port
was closed it lapsed, as a member and as the steward.

The steward kept grants out of a suspended mount's keys only if it did not take that mount for crashed, and a closed port was enough for that. So
the first grant grew over the lost changes, and counted as a use of them. Now only a certain death, or a silence of over a lease, lifts the restraint.

The price is that for 30 s after a daemon dies with its sentinel, the others get narrow grants among its keys, as they already did if its machine had vanished.
