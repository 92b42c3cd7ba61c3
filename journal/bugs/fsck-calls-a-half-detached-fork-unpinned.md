# `tarn fsck` called a fork unpinned near the end of its detach

**Found by** the simulator's random commands.

**How it showed.** A fork of a deleted snapshot had adopted its objects and given up its pin, but still named its ancestors. The check said that it had no pin.

**Cause.** It followed the chain of pins even for a fork that needs none.

**Fix.** It does so only for one that has adopted nothing.

**Test.** `no_command_costs_any_volume_an_object_or_an_undo`, at seed 164.
