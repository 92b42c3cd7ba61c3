"""One machine loses the network while a run unpacks a package, and another mount runs `git status`, which voids the burst's last changes.

Nothing had left the run. So with `--rejoin` it may end with 125, but the same job then succeeds in a new run at once, with no operator.
"""
import json
import subprocess
import time

UNPACK = 'n=0; while [ ! -e "$1" ]; do n=$((n + 1)); mkdir -p $n; tar xf "$0" -C $n || exit; done'


def run(rig):
    rig.start()
    _, a, b = rig.mount("steward"), rig.mount("a", "--rejoin"), rig.mount("b")
    for number in range(900):
        (rig.home / f"pkg/d{number // 30}").mkdir(parents=True, exist_ok=True)
        (rig.home / f"pkg/d{number // 30}/f{number}").write_bytes(bytes(500))
    subprocess.run(["tar", "cf", "pkg.tar", "pkg"], cwd=rig.home, check=True)
    for name in "abc":
        subprocess.run(["git", "init", "-q", b / name], check=True)
        in_run, stop = [*rig.host("a"), rig.binary, "run", a, "--"], rig.home / f"stop-{name}"
        tar = subprocess.Popen([*in_run, "sh", "-c", f"cd {a / name}; echo; {UNPACK}", rig.home / "pkg.tar", stop], stdout=subprocess.PIPE)
        tar.stdout.readline()
        time.sleep(0.6)
        rig.cut("a")
        subprocess.run(["git", "--no-optional-locks", "status", "-uall"], cwd=b / name, stdout=subprocess.DEVNULL, check=True)
        rig.heal("a")
        stop.touch()
        status = tar.wait()
        again = subprocess.run([*in_run, "sh", "-c", f"cd {a / name} && mkdir -p 1 && tar xf {rig.home / 'pkg.tar'} -C 1 && sync . 1/pkg"], check=False, capture_output=True, text=True)
        lapse = json.loads(rig.tarn("status", a, "--json").stdout)["this_mount"]["lapse"]
        print(status, again.returncode)
        if not rig.expect(status in (0, 125) and again.returncode == 0 and not lapse, f"the runs exited with {status} and {again.returncode} ({again.stderr}), and the mount says: {lapse}"):
            return
        rig.expect(subprocess.run(["diff", "-r", rig.home / "pkg", b / name / "1/pkg"], check=False).returncode == 0, "the package is not whole")
