"""With `--rejoin`, a worker that is paused for 35 s and has lost nothing keeps its runs, with their open files, and so does its heir.

Without it, the lapse ends the run with 125.
"""
import subprocess
import time

SCRIPT = "exec 3>> $0.log; echo before >&3; echo saved > $0; sync $0 $0.log; echo ready; while read _; do echo again > $0 && echo after >&3 && echo alive; done"


def run(rig):
    rig.start()
    a, strict = rig.mount("a", "--rejoin"), rig.mount("strict")
    shells = {
        name: subprocess.Popen([*prefix, "sh", "-c", SCRIPT, mount / name], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, bufsize=1)
        for name, mount, prefix in (("outside", a, []), ("inside", a, [rig.binary, "run", a, "--"]), ("ended", strict, [rig.binary, "run", strict, "--"]))
    }
    for shell in shells.values():
        assert shell.stdout.readline() == "ready\n"
    for mount in (a, strict):
        rig.tarn("run", mount, "--", "true", check=True)  # All that it has made or seen is durable now.
    rig.pause("a"), rig.pause("strict")
    time.sleep(35)
    rig.resume("a"), rig.resume("strict")
    status = shells.pop("ended").wait(60)
    rig.expect(status == 125, f"without --rejoin, the run ended with {status}")
    for step in ("the pause", "an upgrade"):
        if step == "an upgrade":
            rig.tarn("upgrade", a, check=True)
        for name, shell in shells.items():
            said = "nothing"
            if shell.poll() is None:
                shell.stdin.write("\n")
                said = shell.stdout.readline()
            if not rig.expect(said == "alive\n", f"after {step}, the shell {name} said {said!r}"):
                return
    assert "this mount has lapsed" in rig.log("a")
    for name, shell in shells.items():
        shell.stdin.close()
        rig.expect(shell.wait(60) == 0, f"the shell {name} ended with {shell.returncode}")
        rig.expect((strict / f"{name}.log").read_text() == "before\nafter\nafter\n", f"the log of the shell {name} lacks a line")
