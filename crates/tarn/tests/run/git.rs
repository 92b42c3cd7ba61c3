//! Git answers in a run as it does outside.

use crate::Rig;

const INIT: &str = "git init -q; mkdir d; echo 1 | tee a d/b >c; git add .; git -c user.name=t -c user.email=t@t commit -qm 1";

#[test]
fn git_has_the_callers_settings_and_no_others() {
    let rig = &Rig::new();
    let said = rig.run(
        &rig.testbed.mount(),
        &format!(
            r#"
        {INIT}
        export GIT_CONFIG_COUNT=1 GIT_CONFIG_KEY_0=user.name GIT_CONFIG_VALUE_0=kept
        look='git config --list; env | grep ^GIT_ | sort'
        [ "$(sh -c "$look")" = "$(tarn run . -- sh -c "$look")" ] || echo they differ
        tarn run . -- sh -c 'git config user.name; for n in 1 2 3; do git status -s; done
            echo 22 >a; git ls-files -f; git status -s'
        grep -c -e UNTR -e FSMN .git/index || true"#
        ),
    );
    // A small letter would mark a file that git takes on a hook's word.
    assert_eq!(said, "kept\nH a\nH c\nH d/b\n M a\n0");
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
