"""A mount that is cut off from everything in the middle of its calls is suspended, comes back, and has made each call exactly once."""
import os
import subprocess
import threading
import time

TIMEOUT = 150


def cut_amid_calls(rig, points, number, victim, hooks):
    top, other, done, counts = points[victim] / str(number), points["c"] / str(number), threading.Event(), {}
    rules = "".join(f"chain {h}s {{ type filter hook {h} priority 0; {h[0]}ifname eth0 drop; }}; " for h in hooks.split())
    cutter = subprocess.Popen([*rig.host(victim), "sh", "-c", f"sleep 1; nft 'table ip cut {{ {rules} }}'; sleep 6; nft flush ruleset"])
    for name in "dirs", "moves", "files":
        (top / name).mkdir(parents=True)
    (top / "moves/0").touch()

    def append(n):
        file = os.open(top / "files/log", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
        os.write(file, b"%d\n" % n), os.close(file)

    def loop(name, step):
        n = 0
        try:
            while not done.wait(0.002):
                step(n)
                n += 1
        except OSError as error:
            rig.expect(False, f"round {number}: {name} gave {error.strerror}")
        counts[name] = n

    steps = {"mkdir": lambda n: os.mkdir(top / f"dirs/{n}"), "rename": lambda n: os.rename(top / f"moves/{n}", top / f"moves/{n + 1}"), "append": append}
    threads = [threading.Thread(target=loop, args=it) for it in steps.items()]
    [it.start() for it in threads]
    time.sleep(1.5)
    for name in "dirs", "moves", "files":
        os.listdir(other / name)
    cutter.wait(), time.sleep(4), done.set()
    [it.join() for it in threads]
    rig.expect(len(os.listdir(other / "dirs")) == counts["mkdir"], f"round {number}: wrong directories")
    rig.expect(os.listdir(other / "moves") == [str(counts["rename"])], f"round {number}: wrong name")
    rig.expect((other / "files/log").read_text().split() == list(map(str, range(counts["append"]))), f"round {number}: wrong log")
    print(number, victim, counts, rig.log(victim).count("resuming after"), "resumptions", flush=True)


def run(rig):
    rig.start(latency="5")
    points = {name: rig.mount(name) for name in ("first", "a", "b", "c")}
    # The first rule loses requests, and the second only their answers.
    for number, (victim, hooks) in enumerate([("a", "input output"), ("a", "input"), ("a", "input output"), ("first", "input output"), ("b", "input")]):
        cut_amid_calls(rig, points, number, victim, hooks)
