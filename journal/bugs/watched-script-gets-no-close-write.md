# A watched script got no CLOSE_WRITE

**Found by** a tester of real programs.

**How it showed.** A watch on an executable file never gets CLOSE_WRITE for another mount's saves, so `ls *.sh | entr ...` and `inotifywait -e close_write run.sh` never fire.

**Cause.** The replay opened no executable for writing, for fear of giving an `exec` `ETXTBSY`. A watch keeps the kernel from evicting its file, so no phantom could stand in.

**Fix.** It refuses only while the file has a handle of an `exec`. The `exec` records that handle and then waits for the replay's close, and the replay announces its open and then looks for the handle, so one of them sees the other.

**Cost.** An `exec` can wait for one open and close of the replay.

**Test.** `watched-script-gets-no-close-write`. `every_answer_is_right_beside_the_replay_and_its_faults` runs programs while they are replayed.
