"""With no terminal, the command of a run or a batch can start a session. So `setsid` does not fork, and gives its program's status."""
import subprocess


def run(rig):
    rig.start(latency="2")
    mount = rig.mount("a")
    for kinds in ["run"], ["batch"], ["run", "batch"], ["run", "run"]:
        wrappers = [word for kind in kinds for word in (rig.binary, kind, ".", "--")]
        job = subprocess.run([*wrappers, "setsid", "sh", "-c", "exit 7"], cwd=mount, env=rig.env, start_new_session=True, check=False)
        rig.expect(job.returncode == 7, f"in {kinds}, the status is {job.returncode}")
