"""A git that takes many steps must see a save that is made between two, with Tarn's hook as without it.

Or else it is refused, says why, and has changed nothing. The save is made by a filter, as git writes an earlier step's file.
"""
import shutil
import subprocess
import time

SETUP = """git init -q -b main --template=; echo old >notes; git add .; git commit -qm first; git checkout -qb topic
echo x >early; git add .; git commit -qm early; chmod +x notes; git commit -qam late
git checkout -q main; git format-patch -qo .git/patches main..topic; git commit -qm other --allow-empty
git config alias.mail am; git config filter.save.smudge 'echo work >>notes; cat'; mkdir .git/info; echo 'early filter=save' >.git/info/attributes"""
MAY_BE_REFUSED = ["git -C . -c a.b=c am -3 .git/patches/*", "git mail .git/patches/*", "git -c core.fsmonitorHookVersion=1 am .git/patches/*",
                  "trap '' TERM; git am .git/patches/*", "git apply --index .git/patches/*", "git apply -p 1 -3 .git/patches/*",
                  "git rebase --apply main topic", "(sleep 1; echo work >>notes; echo notes) | git update-index --stdin && git show :notes >notes"]
MUST_WORK = ["git cherry-pick main..topic", "git rebase main topic", "git apply .git/patches/*",
             "for it in .git/patches/*; do git apply -p 1 --index $it; done", "echo work >>notes; git stash -q && git stash pop"]


def run(rig):
    rig.start(latency="1")
    mount, model = rig.mount("a"), rig.home / "model"
    env = rig.env | {f"GIT_{who}_{what}": "dev@example.org" for who in ("AUTHOR", "COMMITTER") for what in ("NAME", "EMAIL")}
    env |= {"HOME": str(rig.home), "GIT_CONFIG_COUNT": "0"}

    def sh(script, where, check=True):
        return subprocess.run(["sh", "-ec", script], cwd=where, env=env, capture_output=True, text=True, check=check)

    model.mkdir()
    sh(f"{SETUP}; git config core.fsmonitor '{rig.binary} fsmonitor'", model)
    trees = {command: shutil.copytree(model, mount / str(number)) for number, command in enumerate(MAY_BE_REFUSED + MUST_WORK)}
    time.sleep(1.1)  # Git does not trust a file that is as young as its index.
    for command, tree in trees.items():
        state = "git status >&2; git status >&2; git branch -v; git ls-files -s; ls . .git"
        before, done = sh(state, tree).stdout, sh(command, tree, check=False)
        if "is refused" in done.stderr:
            rig.expect(command in MAY_BE_REFUSED and done.returncode, f"`{command}` was refused, with status {done.returncode}")
            rig.expect(sh(state, tree).stdout == before, f"`{command}` was ended half-way")
        else:
            rig.expect("work" in sh("cat notes", tree, check=False).stdout, f"`{command}` lost the save, with status {done.returncode}")
