"""A mount that only passes through a directory does not lapse a stalled mount that has an unsaved name there."""

from held_logs import HeldLog, carries_on, sync


def run(rig):
    rig.start(latency="5")
    log = HeldLog(rig)
    lone = rig.mount("lone", env=log.env)
    (lone / "project/src").mkdir(parents=True)
    (lone / "project/src/file").write_text("old")
    sync(lone)
    log.hold()
    (lone / "project/unsaved").mkdir()
    rig.cut("lone", store=False)
    with log.stall(lone):
        newcomer = rig.mount("newcomer")
        for _ in range(1000):
            assert (newcomer / "project/src/file").read_text() == "old"
        rig.heal("lone")
    rig.expect(carries_on(lone), "the stalled mount lapsed, though no program had used its name or listed its directory")
    rig.expect((newcomer / "project/unsaved").exists(), "its mkdir is lost")
