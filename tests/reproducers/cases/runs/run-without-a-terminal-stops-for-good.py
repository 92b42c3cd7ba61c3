"""With no terminal, as under a service, a command's own SIGTSTP is ignored, since nothing could continue it. It is in a run too."""
import subprocess


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a")
    for name, launcher in {"outside a run": [], "in a run": [rig.binary, "run", ".", "--"]}.items():
        command = subprocess.Popen([*launcher, "sh", "-c", "kill -TSTP $$"], cwd=a, env=rig.env, start_new_session=True)
        try:
            assert command.wait(20) == 0
        except subprocess.TimeoutExpired:
            rig.expect(False, f"{name}, the command is still stopped after 20 s")
