# A cut by a firewall that rejects lapsed a mount with no conflict

A mount was cut off amid a burst, and the others worked only in other directories. If its packets were dropped it carried on. If its port
was closed it lapsed, as a member and as the steward.

The steward kept grants out of a suspended mount's keys only if it did not take that mount for crashed, and a closed port was enough for that. So
the first grant grew over the lost changes, and counted as a use of them. Now only a certain death, or a silence of over a lease, lifts the restraint.

The price is that for 30 s after a daemon dies and nobody can tell, grants among its keys are narrow, as they already were if its machine had vanished.
That is so when a lone mount is killed, and the volume is mounted at once on another machine. Two runs each, on a badly overloaded machine: a first `stat` of 10,000 files then
took 4.3 and 4.7 s in place of 1.7 and 1.4, and removing them 7.0 and 8.7 s in place of 2.0 and 2.3. A newcomer could take a closed port for a death, as before. But
a lone mount that a firewall has cut off would then lapse over one fault, with no conflict.

Found by a review of the second copy.
