"""With `core.fsmonitor` set to Tarn's hook for all commands, `git am` must not overwrite another mount's synced save.

It may be refused instead, if it says why and has changed nothing. The control has only the alias that the manual advises.
"""
import os
import subprocess
import time

PATCHES = 25
SETUP = """git init -q -b main; git config "$@"; git fast-import --quiet; git format-patch --stdout main..topic >.git/patches
git checkout -qf main; sleep 1.1; git st; git st"""


def history():
    """`topic` has many commits, of which only the last changes `notes`."""
    def commit(branch, name, text, parent=""):
        return f"commit refs/heads/{branch}\ncommitter d <d@example.org> 1 +0000\ndata 1\nx\n{parent}M 644 inline {name}\ndata {len(text)}\n{text}\n"
    steps = [commit("topic", f"step{number}", "x", "" if number else "from refs/heads/main\n") for number in range(PATCHES)]
    return "".join([commit("main", "notes", "old"), *steps, commit("topic", "notes", "from the patch")])


def run(rig):
    rig.start(latency="2")
    editor, worker = rig.mount("editor"), rig.mount("worker")
    env = rig.env | {f"GIT_{who}_{what}": "dev@example.org" for who in ("AUTHOR", "COMMITTER") for what in ("NAME", "EMAIL")}
    env |= {"HOME": str(rig.home), "GIT_CONFIG_COUNT": "0"}
    hook, how = f"{rig.binary} fsmonitor", {"env": env, "cwd": worker, "text": True}
    (rig.home / ".gitconfig").write_text(f"[alias]\nst = -c core.fsmonitor='{hook}' status\n")
    setting = ["user.name", "dev"] if os.environ.get("CONTROL") else ["core.fsmonitor", hook]
    subprocess.run(["sh", "-ec", SETUP, "-", *setting], input=history(), check=True, **how)
    git = subprocess.Popen(["git", "am", "-q", ".git/patches"], stderr=subprocess.PIPE, **how)
    while not (editor / "step3").exists():
        if git.poll() is not None:
            assert git.returncode and "core.fsmonitor" in git.stderr.read() and not os.environ.get("CONTROL")
            rig.expect(sorted(os.listdir(editor)) == [".git", "notes"] and not (editor / ".git/rebase-apply").exists(), "git am was ended half-way")
            break
        time.sleep(0.02)
    with open(editor / "notes", "w") as file:
        file.write("an hour's work, which was saved and synced")
        file.flush()
        os.fsync(file.fileno())
    saved, to_come = time.monotonic(), PATCHES - len(list(editor.glob("step*")))
    assert to_come > 5
    git.wait()
    found = (editor / "notes").read_text()
    rig.expect("work" in found, f"a save was confirmed {to_come} patches and {time.monotonic() - saved:.1f} s before the end of git am, "
                                f"which gave status {git.returncode} and left {found!r}")
