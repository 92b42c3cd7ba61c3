# Each user's share of a common limit

**Problem.** Handles, locks, batches and marks were each counted for all users together, so one user could take them all. Testers showed each of the four.

## The options

Only the last was built. The others' numbers are worked out, not measured.

- **The documented limit for each user, and no total.** Memory would grow with the number of users, and a file's locks are one value that every change rewrites.
- **Dividing the documented limit.** A user who is alone could no longer reach it.
- **A small, fixed allowance beyond the limit.** A user who already has more than that gets an error as soon as another fills the table.
- **A share that shrinks as a reserve fills**, as in the buffers of a network switch. Below the documented limit nobody is refused. Beyond it, a user is admitted while their part of that limit is less than the free part of the reserve.

The rule is `Limit::admits` (`fs/src/shares.rs`). With a reserve of three times the limit, greedy users in turn get 100%, 75% and 57% of it, and about 25 of them fill it.
Handles cost memory, so their reserve is a quarter: the second greedy user gets 104,858, and nine fill it.

## Who a user is

Finding whose rootless container a caller is in takes several reads of `/proc`, so that is done only in the reserve. All the ids of a container can thus have the documented limit, and one share more.

A stored lock names no user, and its layout is shared with the last release. So each mount counts its own users' locks against the total, and a user has a share on every mount. An heir does not know whose the inherited locks are, until their owners lock again.

A mark counts against the owner that it names. So somebody with about 25 ids can still take all of a volume's marks. The same goes for the other three under a daemon that may not trace its callers.
