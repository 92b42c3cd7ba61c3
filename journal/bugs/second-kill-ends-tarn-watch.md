# `tarn watch` ended if an heir was killed as it connected

**Found by** a full run of the tests on a busy machine, in which `watches_outlast::a_kill` failed once. f13bc70f has it too.

**How it showed.** The command said "the mount has ended", though the mount had not.

**Cause.** An heir had taken the connection, and died before the question was written. The failed write passed for the mount's end. That run left only the message, so this is the cause that we could reproduce.

**Fix.** A daemon that hangs up before the question counts as one that does so after it: there are no answers, and the command tries the next heir.

**Cost.** None.

**Test.** `second-kill-ends-tarn-watch`. Its first version held without the fix, since it went on before the killed daemon had closed its sockets.
