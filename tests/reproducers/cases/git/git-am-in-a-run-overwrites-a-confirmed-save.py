"""An editor on one mount saves and fsyncs a file while `git am` is at work in a `tarn run` on another. Seconds later git overwrites that save and exits with 0. The edit is in neither the file nor git.

Kind: lost-data
Needs: plain use (a run's default settings, and no fault)
Promise: 106, "With `tarn fsmonitor`, git's answers are as fresh as without". docs/operations.md also says of a run that "every machine sees every earlier close".
Cause: a run turns on the hook for every git (crates/tarn/src/commands/run/git_hook.rs). `git am` asks it as it starts, and trusts that for all its
patches. So its check before it replaces a file finds no edit. Without the hook git goes by a fresh `lstat` there, and keeps the edit.
The hook was shown to be the trigger, and git's side is inferred. Any hook would do this, but here the user never asked for one.
`git rebase` and `git cherry-pick` ask again for each commit, and kept the edit.
Fix: leave the hook off in a run, unless the user asks for it. A better answer cannot mend it: a hook that always answers `/` lost the save too.
Seen: 3 of 3 runs with git 2.47.3, and 1 of 1 with 2.39.5; the control, in a run with core.fsmonitor=false, held in 1 of 1.
"""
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
