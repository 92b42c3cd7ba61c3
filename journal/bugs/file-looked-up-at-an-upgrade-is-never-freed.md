# A file that was looked up during an upgrade was never freed

**Found by** a tester of upgrades and connectors, at f13bc70f.

**How it showed.** An empty volume gave `EDQUOT`, even after `tarn gc`.

**Cause.** A lookup that the last daemon had counted and not answered was counted again by its heir, so the kernel's FORGET never ended the node.

**Fix.** A drain holds lookups back last of all, and waits for those that are under way.

**Cost.** Each lookup is counted while it is under way, and those during an upgrade's last commits wait for them.

**Test.** `file-looked-up-at-an-upgrade-is-never-freed`.
