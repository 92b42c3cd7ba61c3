//! `git status` with `tarn fsmonitor` must say what it says without.

use std::os::fd::AsFd;
use std::os::unix::fs::PermissionsExt;
use std::{fs, thread};

use rustix::process::{Gid, Uid};
use tarn_testbed::{Job, Mount, Signal, Testbed, run_script};

use crate::testbed;

const TARN: &str = env!("CARGO_BIN_EXE_tarn");
const PLAIN_STATUS: &str = "git --no-optional-locks -c core.fsmonitor=false \
                            -c core.untrackedCache=false status --porcelain";

/// A repository in the root of a volume, with the hook set up.
struct Repository<'a>(&'a Testbed);

impl<'a> Repository<'a> {
    fn create(testbed: &'a Testbed, mount: &Mount, init_flags: &str) -> Self {
        let scratch = testbed.scratch().display();
        fs::create_dir(testbed.scratch().join("workspace")).unwrap();
        let repository = Self(testbed);
        repository.run(
            mount,
            &format!(
                r#"git init -q {init_flags}; git config user.name T; git config user.email t@example.org
                git config maintenance.auto false; git config core.untrackedCache true
                git config core.fsmonitor 'hook() {{ {TARN} fsmonitor "$@" | tee {scratch}/answer; }}; hook'
                for d in {{a,b,busy}}/{{x,y}}; do mkdir -p $d; for f in 1 2 3; do echo $d > $d/$f; done; done
                mkdir many; for f in $(seq 300); do echo $f > many/$f; done
                echo top > top; ln -s top link; echo ignored > .gitignore; mkdir ignored
                git add -A; git commit -qm first"#
            ),
        );
        repository.settle(mount);
        repository
    }

    /// Git keeps its cache of untracked files only at one path, so every mount is shown at that path,
    /// as a platform would show it in each container.
    fn in_workspace(&self, script: &str) -> String {
        let workspace = self.0.scratch().join("workspace");
        format!(
            "unshare --mount bash -euo pipefail <<'END'\n\
             mount --bind . {0}; cd {0}\n{script}\nEND",
            workspace.display()
        )
    }

    #[track_caller]
    fn run(&self, mount: &Mount, script: &str) -> String {
        mount.run(&self.in_workspace(script))
    }

    /// Has git store all that it has found, so that it relies on the hook for as much as it can.
    fn settle(&self, mount: &Mount) {
        self.run(mount, "git status; git status");
    }

    /// The paths that the hook named when it last ran.
    fn last_answer(&self) -> Vec<String> {
        let answer = fs::read_to_string(self.0.scratch().join("answer")).unwrap();
        answer.split_terminator('\0').skip(1).map(String::from).collect()
    }

    /// Returns the status, less the directory `busy`, after checking it against plain git's. The hook
    /// goes first, so that plain git cannot bring the mount up to date for it.
    #[track_caller]
    fn status(&self, mount: &Mount) -> String {
        let status = |command| {
            let lines = self.run(mount, command);
            lines.lines().filter(|line| !line.contains("busy/")).collect::<Vec<_>>().join("\n")
        };
        let with_hook = status("git --no-optional-locks status --porcelain");
        assert_ne!(self.last_answer(), ["/"], "the hook gave up");
        assert_eq!(with_hook, status(PLAIN_STATUS), "the hook said {:?}", self.last_answer());
        with_hook
    }
}

#[test]
fn the_hook_names_only_what_has_changed_in_every_format_of_index() {
    for (flags, version) in [("", 2), ("", 4), ("--object-format=sha256", 2)] {
        let testbed = testbed();
        let [here, there] = testbed.mounts();
        let repository = Repository::create(&testbed, &here, flags);
        // An entry that is only intended has extended flags, which makes version 2 into 3.
        let script =
            format!("touch new; git add -N new; git update-index --index-version {version}");
        repository.run(&here, &script);
        repository.settle(&here);
        assert_eq!(repository.status(&there), " A new");
        assert_eq!(repository.last_answer(), [""; 0]);

        here.run("echo edited > many/299; touch b/y/untracked ignored/file");
        let cold = testbed.start_cold([here, there]);
        assert_eq!(repository.status(&cold), " M many/299\n A new\n?? b/y/untracked");
        assert_eq!(repository.last_answer(), ["many/299", "b/y/.tarn-fsmonitor"]);
        repository.settle(&cold);
        repository.status(&cold);
        assert_eq!(repository.last_answer(), [""; 0]);
    }
}

#[test]
fn every_kind_of_change_on_another_mount_shows_at_once() {
    let testbed = testbed();
    let [here, there] = testbed.mounts();
    let repository = Repository::create(&testbed, &here, "");
    there.run("ln a/x/1 ignored/alias; mkdir -p empty/deep; touch b/y/untracked");
    for change in [
        "echo through a hard link >> ignored/alias",
        "chmod +x a/x/2",
        // None of these closes a file, so nothing announces the directories' new times.
        "ln -s nowhere a/y/symlink",
        "rm b/y/untracked",
        "mv top a/y/moved",
        "mv a c; mv b a; mv c b",
        "touch empty/deep/file",
        "mv a/x ignored/x; ln -s ../ignored/x a/x",
        "rm -r b; echo file > b",
        "echo empty >> .gitignore",
        "ln -sfn other link",
        "touch -r many/7 ignored/time; echo 88 > many/7; touch -r ignored/time many/7",
    ] {
        repository.run(&here, "git add -A");
        repository.settle(&here);
        let before = repository.status(&here);
        there.run(change);
        assert_ne!(repository.status(&here), before, "{change}");
    }
}

#[test]
fn the_hook_sees_modes_submodules_and_nested_repositories() {
    let testbed = testbed();
    let mount = testbed.mount();
    let repository = Repository::create(&testbed, &mount, "");
    let script = "git config status.showUntrackedFiles all; git init -q nested; git init -q ignored/library
        git -C ignored/library -c user.name=T -c user.email=t@example.org commit -qm first --allow-empty
        git -c protocol.file.allow=always submodule -q add ./ignored/library lib; git commit -qm lib
        chmod +x top; for turn in 1 2 3; do sleep 1.1; git -c core.fileMode=false status; done";
    repository.run(&mount, script);
    assert_eq!(repository.status(&mount), " M top\n?? nested/");
    mount.run("rm -r nested/.git; touch nested/new lib/new");
    assert_eq!(repository.status(&mount), " M lib\n M top\n?? nested/new");
    let script = "git mv lib moved; git config --blob :.gitmodules submodule.lib.path";
    assert_eq!(repository.run(&mount, script), "moved");
}

/// These write the index several times, or use one of their own.
#[test]
fn git_commands_act_on_changes_that_only_the_hook_has_told_them_of() {
    let testbed = testbed();
    let [here, there] = testbed.mounts();
    let repository = Repository::create(&testbed, &here, "-b main");
    repository.run(&here, "git checkout -qb side; git mv a moved; git commit -qm side");
    for (command, check) in [
        ("git commit -qam all", "git show HEAD:top"),
        ("git commit -qm one top", "git show HEAD:top"),
        ("git stash -q", "git show stash:top"),
        ("git checkout -q main 2>/dev/null || true", "cat top"),
        ("git rebase -q --autostash --force-rebase main", "cat top"),
        (
            "cp .git/index .git/own; GIT_INDEX_FILE=.git/own git commit -qam own",
            "git show HEAD:top",
        ),
    ] {
        repository.run(&here, "git reset -q --hard");
        repository.settle(&here);
        fs::write(there.join("top"), command).unwrap();
        repository.run(&here, command);
        assert_eq!(repository.run(&here, check), command);
        repository.settle(&there);
        repository.status(&here);
    }
}

/// No history of the volume has such a write in it, and yet git has put it in the shared index.
#[test]
fn a_write_that_was_never_committed_is_seen_only_where_it_was_made() {
    let testbed = testbed();
    let [there, here] = testbed.mounts();
    let repository = Repository::create(&testbed, &here, "");
    let mut writer = here.spawn(
        r#"python3 -uc 'import time; top = open("top", "r+b", 0); top.write(b"longer"); print(); time.sleep(999)'"#,
    );
    writer.line();
    assert_eq!(repository.status(&here), " M top");
    assert_eq!(repository.status(&there), "");

    repository.run(&here, "git add top");
    repository.settle(&here);
    assert_eq!(repository.status(&here), "M  top");
    here.run("sync .git");
    here.crash();
    assert_eq!(repository.status(&there), "MM top");
}

#[test]
fn the_hook_follows_linked_work_trees_and_sees_what_is_mounted_over_a_file() {
    let testbed = testbed();
    let mount = testbed.mount();
    let repository = Repository::create(&testbed, &mount, "");
    let covered = "mount --bind a/x/1 top; git --no-optional-locks status --porcelain";
    assert_eq!(repository.run(&mount, covered), " M top");

    let script = "git worktree add -q ignored/tree; cd ignored/tree; git status; git status
                  echo edited > a/x/1; git status --porcelain";
    assert!(repository.run(&mount, script).ends_with("\n M a/x/1"));
    assert!(repository.last_answer().contains(&"a/x/1".into()));
}

#[test]
fn in_doubt_the_hook_has_git_look_at_everything() {
    let testbed = testbed();
    let mount = testbed.mount();
    let repository = Repository::create(&testbed, &mount, "");
    let answer = mount.run(&format!("{TARN} fsmonitor 2 another-token"));
    assert!(answer.ends_with("\0/\0"), "{answer:?}");

    let local = testbed.scratch().join("local");
    mount.run(&format!("cp -a . {}", local.display()));
    assert!(run_script(&local, "git status; rm top; git status -s").ends_with("\n D top"));
    assert_eq!(repository.last_answer(), ["/"]);

    let script = "git update-index --split-index; git status; rm top; git status -s";
    assert!(repository.run(&mount, script).ends_with("\n D top"));
    assert_eq!(repository.last_answer(), ["/"]);
}

/// It answers any user, but about nothing that `lstat` would refuse them.
#[test]
fn the_daemon_tells_nothing_of_a_directory_that_the_caller_cannot_search() {
    let testbed = testbed();
    let mount = testbed.mount();
    mount.run(
        "for it in 755:0:0 750:0:0 750:0:7 700:7:0 075:7:0 705:0:7 744:0:0; do
             mkdir -p $it/inner; touch $it/inner/file; chown ${it#*:} $it; chmod ${it%%:*} $it
         done",
    );
    let root = fs::File::open(mount.path()).unwrap();
    let seen_from = |directory: &fs::File, path: &str| {
        thread::scope(|scope| {
            let ask = scope.spawn(|| {
                rustix::thread::set_thread_gid(Gid::from_raw(7)).unwrap();
                rustix::thread::set_thread_uid(Uid::from_raw(7)).unwrap();
                tarn_fuse::bulk_stat(directory.as_fd(), &[path.as_bytes()]).unwrap()[0].is_some()
            });
            ask.join().unwrap()
        })
    };
    let all = ["755:0:0", "750:0:0", "750:0:7", "700:7:0", "075:7:0", "705:0:7", "744:0:0"];
    let seen = all.iter().filter(|name| seen_from(&root, &format!("{name}/inner/file")));
    assert!(seen.eq(&["755:0:0", "750:0:7", "700:7:0"]));
    assert!(!seen_from(&root, "755:0:0/../750:0:0"));
    fs::set_permissions(mount.path(), fs::Permissions::from_mode(0o744)).unwrap();
    assert!(!seen_from(&root, "755:0:0"));
}

/// One of the changes that a random test makes. It may find that it cannot be made.
fn random_change(random: &mut fastrand::Rng) -> String {
    let mut path = |depth| {
        let names = [["a", "b", "c"], ["x", "y", "z"], ["1", "2", "4"]];
        names[..depth].iter().map(|it| it[random.usize(..3)]).collect::<Vec<_>>().join("/")
    };
    let (file, other_file, directory, other_directory) = (path(3), path(3), path(2), path(2));
    let change = match random.usize(..9) {
        0 | 1 => format!("mkdir -p {}; echo {} >> {file}", &file[..3], random.u32(..)),
        2 => format!("rm {file}"),
        3 => format!("mv {file} {other_file}"),
        4 => format!("ln -f {file} {other_file}"),
        5 => format!("chmod +x {file}"),
        6 => format!(
            "mv -T {directory} aside; mv -T {other_directory} {directory}; mv -T aside {other_directory}"
        ),
        7 => format!("echo {} > {directory}/.gitignore", random.usize(1..5)),
        _ => format!("mkdir -p {directory}; ln -s nowhere {directory}/symlink"),
    };
    format!("({change}) 2>/dev/null || true")
}

/// Keeps replacing tracked files, and adding and removing others.
fn keep_busy(mount: &Mount) -> Job {
    mount.spawn(
        "cd busy; while sleep 0.01; do
             echo $RANDOM > x/new; mv x/new x/$((RANDOM % 5)); rm -f y/$((RANDOM % 5))
             echo $RANDOM > y/$((RANDOM % 5))
         done",
    )
}

#[test]
fn the_hook_agrees_with_git_while_mounts_change_the_tree_and_fail() {
    let testbed = testbed();
    let mut mounts = Vec::from(testbed.mounts::<3>());
    let repository = Repository::create(&testbed, &mounts[0], "");
    let mut random = fastrand::Rng::with_seed(1);
    let faults =
        ["kill the steward", "pause", "checkpoint", "hand over", "kill in git", "resume", "none"];
    for fault in faults {
        let busy = keep_busy(&mounts[2]);
        for _ in 0..12 {
            let [writer, user, reader] = [(); 3].map(|()| &mounts[random.usize(..3)]);
            writer.run(&random_change(&mut random));
            // Some of these store the hook's new token without looking at the whole tree.
            let commands = ["true", "git status", "git add many", "git add -A -- . ':!busy'"];
            repository.run(user, commands[random.usize(..commands.len())]);
            writer.run(&random_change(&mut random));
            repository.status(reader);
        }
        drop(busy);
        // The mount that has been there longest is the steward, at first.
        mounts[0].run(&random_change(&mut random));
        match fault {
            "kill the steward" => {
                mounts[0].run("rm -f many/1");
                mounts.remove(0).crash();
            }
            "pause" => {
                mounts[1].run("echo paused >> many/2");
                mounts[1].signal(Signal::STOP);
                // This needs the paused mount's lease, so it returns once that has been sealed.
                mounts[0].run("echo meanwhile >> many/2; echo meanwhile >> many/3");
                repository.status(&mounts[2]);
                mounts[1].signal(Signal::CONT);
                repository.status(&mounts[1]);
                mounts.remove(1).crash();
            }
            "checkpoint" => testbed.collect_garbage(),
            "hand over" => mounts.drain(..2).for_each(Mount::unmount),
            "kill in git" => {
                let script = "while :; do echo $RANDOM >> many/4; git add many; echo; done";
                let mut git = mounts[1].spawn(&repository.in_workspace(script));
                git.line();
                mounts.remove(1).crash();
                drop(git);
                mounts[0].run("rm -f .git/index.lock");
            }
            "resume" => mounts = vec![testbed.start_cold(mounts)],
            _ => {}
        }
        mounts.resize_with(3, || testbed.mount());
        for mount in &mounts {
            repository.status(mount);
            let whole = repository.run(mount, "git --no-optional-locks status --porcelain");
            assert_eq!(whole, repository.run(mount, PLAIN_STATUS), "after {fault}");
        }
    }
}
