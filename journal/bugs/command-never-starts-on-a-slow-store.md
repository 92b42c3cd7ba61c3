# After a crash, `tarn gc` never started on a very slow store

**Found by** a developer who was working on related bugs, and first recorded in 012be078.

**How it showed.** With requests of 1.5 s, `tarn gc` took 26 s after a crash of every mount. Once commands [stopped trusting a closed port](gc-behind-a-firewall-lapses-healthy-mounts.md), it had not ended after 100 s.

**Cause.** The command must now see the head stand still, and an election gives up each read of the head after 1.5 s. So it never saw the head again.

**Fix.** A command that is starting waits for 5 s for each read, as it does for its swap.

**Cost.** An outage of under 5 s may pass unnoticed by such a command, which may then replace a steward that was about to renew.

**Test.** `command-never-starts-on-a-slow-store`.

**Attacked.** With 3 s for each read and swap of the head, `tarn gc` took 39 s after a crash, and 8 s beside a live steward, which kept its office. With 4.5 or 6 s it said after 4 s that the store does not answer.
It never hung.
