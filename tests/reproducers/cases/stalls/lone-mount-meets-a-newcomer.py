"""A lone mount's machine falls silent with a change that has returned, and so has no second copy. A second mount arrives.

If that works elsewhere, the first carries on with its change. If it has seen the directory without the change, the first lapses and says so.
"""
import os

from held_logs import HeldLog, carries_on, expect_loud_lapse, sync


def run(rig):
    rig.start(latency="5")
    log = HeldLog(rig)
    for looks in False, True:
        rig.url = f"s3://b/{int(looks)}"
        rig.tarn("create", rig.url, check=True)
        lone = rig.mount(f"lone{looks}", env=log.env)
        (lone / "own").mkdir(), (lone / "elsewhere").mkdir()
        sync(lone)
        log.hold()
        (lone / "own/unsaved").mkdir()
        rig.cut(lone.name, store=False)
        with log.stall(lone):
            newcomer = rig.mount(f"newcomer{looks}")
            (newcomer / "elsewhere/file").write_text("work")
            assert not looks or not os.listdir(newcomer / "own"), "the change was stored"
            rig.heal(lone.name)
        if looks:
            expect_loud_lapse(rig, lone)
        else:
            rig.expect(carries_on(lone), "the lone mount lapsed, though nobody had used its keys")
        rig.expect(os.listdir(newcomer / "own") == ([] if looks else ["unsaved"]), f"the directory holds {os.listdir(newcomer / 'own')}")
