# Overlapping runs left the terminal raw

**Found by** a tester of the clients, at f13bc70f.

**How it showed.** After two runs side by side, the terminal had no echo and no ^C.

**Cause.** The second run saved the first one's raw modes, and put them back last.

**Fix.** A run marks its raw modes, in a control character that Linux ignores. Modes with that mark are never put back, nor given to a command.

**Cost.** None.

**Test.** `overlapping-runs-leave-the-terminal-raw`.
