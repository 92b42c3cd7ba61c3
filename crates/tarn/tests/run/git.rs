//! Git's hook, which a run turns on by itself.

use crate::Rig;

const INIT: &str = "git init -q; mkdir d; echo 1 | tee a d/b >c; git add .; git -c user.name=t -c user.email=t@t commit -qm 1";

#[test]
fn the_hook_is_used_from_any_path_and_keeps_the_callers_settings() {
    let rig = &Rig::new();
    let said = rig.run(&rig.testbed.mount(), &format!(r#"
        odd="it's \"a\" \$path"; mkdir "$odd" "$local/$odd"; ln $local/tarn "$local/$odd"; cd "$odd"; {INIT}
        export GIT_CONFIG_COUNT=1 GIT_CONFIG_KEY_0=user.name GIT_CONFIG_VALUE_0=kept
        "$local/$odd/tarn" run "$PWD" -- sh -c 'git config user.name; for n in 1 2 3; do git status -s; done
            echo 22 >a; git ls-files -f; git status -s'
        git config core.fsmonitor || echo unset
        GIT_CONFIG_KEY_0=core.fsmonitor GIT_CONFIG_VALUE_0=false tarn run . -- git config core.fsmonitor"#));
    // A small letter marks a file that git takes on the hook's word.
    assert_eq!(said, "kept\nH a\nh c\nh d/b\n M a\nunset\nfalse");
}

#[test]
fn git_is_right_inside_and_outside_runs_on_mounts_at_different_paths() {
    let rig = &Rig::new();
    let mounts: [_; 2] = rig.testbed.mounts();
    rig.run(&mounts[0], INIT);
    let mut random = fastrand::Rng::with_seed(1);
    for round in 0..60 {
        let name = random.choice(["a", "c", "d/b", "new", "d/new"]).unwrap();
        let changes =
            [format!("echo {round} >>{name}"), format!("rm -f {name}"), "git add -A".into()];
        let change = random.choice(changes).unwrap();
        let mut somewhere = |script: &str| {
            let wrapper = if random.u8(..3) > 0 { "tarn run . --" } else { "" };
            rig.run(&mounts[random.usize(..2)], &format!("{wrapper} sh -c '{script}' 2>/dev/null"))
        };
        somewhere(&change);
        let plain = "git --no-optional-locks -c core.fsmonitor=false -c core.untrackedCache=false status -s";
        assert_eq!(somewhere("git status -s"), mounts[0].run(plain), "round {round}");
    }
}

#[test]
fn a_repository_outside_the_mount_is_unharmed() {
    let rig = &Rig::new();
    let said = rig.run(&rig.testbed.mount(), &format!("
        mount=$PWD; mkdir $local/repository; cd $local/repository; {INIT}
        tarn run $mount -- sh -c 'git status -s; git status -s; echo 22 | tee a >d/new; git status -s'
        rm c d/new; git status -s"));
    assert_eq!(said, " M a\n?? d/new\n M a\n D c");
}
