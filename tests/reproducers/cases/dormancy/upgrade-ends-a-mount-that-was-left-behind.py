"""`tarn upgrade` of a mount that has slept through a rollback or a move of its log is refused, and the old daemon goes on."""
from sleepers import await_sleep

TIMEOUT = 200
TARGETS = {"rollback": "empty", "move-log": "s3://logs/moved"}


def run(rig):
    rig.start(latency="5")
    for verb in TARGETS:
        rig.tarn("create", f"s3://b/{verb}", check=True)
    rig.tarn("snapshot", "s3://b/rollback", "empty", check=True)
    await_sleep(rig, *(rig.mount(verb, url=f"s3://b/{verb}") for verb in TARGETS))
    for verb, target in TARGETS.items():
        rig.tarn(verb, f"s3://b/{verb}", "--to", target, check=True)
        upgrade = rig.tarn("upgrade", rig.home / verb)
        rig.expect(upgrade.returncode != 0 and rig.alive(verb), f"after {verb}, the old daemon has gone: {upgrade.stderr.strip()}")
