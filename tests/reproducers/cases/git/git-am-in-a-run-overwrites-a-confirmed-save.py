"""A save that another mount confirms while `git am` is at work in a run is not overwritten."""
import os
import subprocess
import time

PATCHES = 120
SETUP = """git init -q -b main; git fast-import --quiet; git format-patch --stdout main..topic >.git/patches
git checkout -qf main; sleep 1.1; git status; git status"""


def history():
    """`topic` has many commits, of which only the last changes `notes`."""
    def commit(branch, name, text, parent=""):
        return f"commit refs/heads/{branch}\ncommitter d <d@example.org> 1 +0000\ndata 1\nx\n{parent}M 644 inline {name}\ndata {len(text)}\n{text}\n"
    steps = [commit("topic", f"step{number}", "x", "" if number else "from refs/heads/main\n") for number in range(PATCHES)]
    return "".join([commit("main", "notes", "old"), *steps, commit("topic", "notes", "from the patch")])


def run(rig):
    rig.start()
    editor, worker = rig.mount("editor"), rig.mount("worker")
    env = rig.env | {f"GIT_{who}_{what}": "dev@example.org" for who in ("AUTHOR", "COMMITTER") for what in ("NAME", "EMAIL")}
    env |= {"HOME": str(rig.home), "GIT_CONFIG_COUNT": "0"}
    if os.environ.get("CONTROL"):
        env |= {"GIT_CONFIG_COUNT": "1", "GIT_CONFIG_KEY_0": "core.fsmonitor", "GIT_CONFIG_VALUE_0": "false"}
    in_run, how = [rig.binary, "run", worker, "--"], {"env": env, "cwd": worker, "text": True, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
    subprocess.run([*in_run, "sh", "-ec", SETUP], input=history(), check=True, **how)
    git = subprocess.Popen([*in_run, "git", "am", "-q", ".git/patches"], **how)
    while not (editor / "step3").exists():
        assert git.poll() is None
        time.sleep(0.02)
    with open(editor / "notes", "w") as file:
        file.write("an hour's work, which was saved and synced")
        file.flush()
        os.fsync(file.fileno())
    saved, to_come = time.monotonic(), PATCHES - len(list(editor.glob("step*")))
    assert to_come > 5
    print(git.communicate()[0])
    found = (editor / "notes").read_text()
    rig.expect("work" in found, f"a save was confirmed {to_come} patches and {time.monotonic() - saved:.1f} s before the end of git am, "
                                f"which gave status {git.returncode} and left {found!r}")
