"""`--cached` is refused with its reason, also in the trial by which a daemon that has it tests an heir. The help does not name it."""
import os


def run(rig):
    rig.start(latency="1")
    (point := rig.home / "a").mkdir()
    for env in {}, {"TARN_TRIAL": rig.url}:
        done = rig.tarn("mount", "--cached", rig.url, point, env=env)
        rig.expect(done.returncode and "--cached has been withdrawn" in done.stderr, f"with {env} it said {done.stderr!r}")
        rig.expect(not done.stdout and not os.path.ismount(point), f"with {env} it went on")
    rig.expect("--cached" not in rig.tarn("mount", "--help", check=True).stdout, "the help names it")
