"""A watch or a working directory that an outsider has had for seconds is known before a run's first change."""
import subprocess
import time

import leaks
import warming

OUTSIDER = """
print(flush=True), input()
{begin}
print(flush=True)
{learn}
print(flush=True)
"""
SCENES = {
    "watch": ("watch = libc.inotify_init(); assert libc.inotify_add_watch(watch, sys.argv[1].encode(), 0x100) > 0", "os.read(watch, 999)", "mkdir {0}/new"),
    "place": ("os.chdir(sys.argv[1])", "until(lambda: os.getcwd() != sys.argv[1])", "mv {0} {0}.moved"),
}


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a")
    for name, (begin, learn, tell) in SCENES.items():
        (a / name).mkdir()
        outsider = subprocess.Popen([*leaks.python(OUTSIDER, begin=begin, learn=learn), a / name], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0, cwd="/")
        outsider.stdout.readline()
        time.sleep(1.1)
        warming.warm(a, a / name)
        outsider.stdin.write(b"\n"), outsider.stdout.readline()
        time.sleep(5)
        warming.warm(a, a / name), (a / "awake").write_text("yes")
        rig.control(down=True)
        job = subprocess.Popen([rig.binary, "run", a, "--", "sh", "-c", f"echo work > {a}/{name}.closed; {tell.format(a / name)}"], cwd="/")
        rig.expect(not leaks.speaks(outsider, 1), f"a {name} that was 5 s old told of a close that the store did not have")
        rig.control(down=False)
        assert job.wait(60) == 0
        outsider.kill(), outsider.wait()
