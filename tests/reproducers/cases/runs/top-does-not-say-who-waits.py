"""`tarn top` names the programs that use a mount, says which are in a run, and points out one that is outside and waits for its closes."""
import json
import subprocess

WRITER = """
import ctypes, sys, time
ctypes.CDLL(None).prctl(15, sys.argv[1].encode())
print(flush=True)
while True:
    with open(sys.argv[2], "w") as file:
        file.write("x")
    time.sleep(0.02)
"""


def run(rig):
    rig.start(latency="200")
    a = rig.mount("a")
    names, writers = {"member": [rig.binary, "run", a, "--"], "out\x1bsider": []}, []
    for number, (name, prefix) in enumerate(names.items()):
        (a / str(number)).mkdir()
        writers.append(subprocess.Popen([*prefix, "python3", "-c", WRITER, name, a / str(number) / "file"], stdout=subprocess.PIPE))
        writers[-1].stdout.readline()

    with subprocess.Popen([rig.binary, "top", a, "--count", "1", "--interval", "5"], stdout=subprocess.PIPE, text=True) as beside:
        report = json.loads(rig.tarn("top", a, "--count", "1", "--interval", "5", "--json", check=True).stdout)
        screen = beside.stdout.read()
    print(screen)
    programs = {it["name"]: it for it in report["programs"]}
    assert rig.expect(set(programs) == set(names), f"it lists {sorted(programs)}")
    member, outsider = (programs[name] for name in names)
    rig.expect(member["in_run"] and member["requests"] and not outsider["in_run"] and outsider["pids"] == [writers[1].pid], f"it says {programs}")
    lines = {line.split()[1]: line for line in screen.splitlines() if " run" in line.lower()}
    rig.expect(lines["member"].endswith("in a run") and lines["out\\u{1b}sider"].endswith("waits for its closes"), f"it shows {lines}")
