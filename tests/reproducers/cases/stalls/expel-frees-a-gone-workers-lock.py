"""After `tarn expel`, a vanished worker's lock is free at once, and its job succeeds elsewhere.

If the worker was alive after all, its run ends with 125, it reads fresh, and it writes only after `tarn rejoin`, even with `--rejoin` and across an upgrade.
"""
import json
import subprocess


def run(rig):
    rig.start()
    _, worker, other = rig.mount("steward"), rig.mount("worker", "--rejoin"), rig.mount("other")
    job = "echo $1 > $0/new && mv $0/new $0/out && echo saved && read _"
    first = subprocess.Popen([*rig.host("worker"), rig.binary, "run", worker, "--", "flock", worker / "lock", "sh", "-c", job, worker, "first"],
                             stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert first.stdout.readline() == "saved\n"
    address = json.loads(rig.tarn("status", worker, "--json").stdout)["mounts"][1]["address"]
    rig.cut("worker")
    said = json.loads(rig.tarn("expel", rig.url, address.rpartition(":")[0], "--json", check=True, prefix=rig.host("control")).stdout)
    rig.expect([it["address"] for it in said["mounts"]] == [address], f"it said {said}")
    rig.expect((other / "out").read_text() == "first\n", "a confirmed file is lost")
    again = subprocess.run([rig.binary, "run", other, "--", "flock", "--timeout", "10", other / "lock", "sh", "-c", job, other, "second"], input="\n", text=True, check=False)
    rig.expect(again.returncode == 0, f"the job ended with {again.returncode} on another mount")
    rig.heal("worker")
    rig.expect(first.wait(60) == 125, f"the expelled run ended with {first.returncode}")
    for step in ("it is back", "an upgrade"):
        if step == "an upgrade":
            rig.tarn("upgrade", worker, check=True)
        rig.expect((worker / "out").read_text() == "second\n", f"after {step}, it reads a stale file")
        rig.expect(rig.tarn("run", worker, "--", "true").returncode == 125, f"after {step}, it takes a run")
    rig.tarn("rejoin", worker, check=True)
    (worker / "out").write_text("third\n")
    rig.expect((other / "out").read_text() == "third\n", "it does not write after `tarn rejoin`")
    rig.expect(rig.tarn("expel", rig.url, "not an/address").returncode == 2, "a bad address is not refused")
