//! What a merge makes of each kind of file and of change, and whom it lets do so.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;

use crate::{
    CONFLICT, FORK, TARN, VOLUME, ended_with, forked, merge, merge_command, new_testbed, tarn, tree,
};
use serde_json::{Value, json};

#[test]
fn renames_and_links_keep_their_inodes_and_copies_are_newer_than_what_was_built() {
    let testbed = &new_testbed(&[]);
    let [ours, theirs] = forked(
        testbed,
        "mkdir -p old/sub far; head -c 3M /dev/urandom >old/sub/big; echo 1 | tee single source",
    );
    theirs.run(
        r#"mv old new; ln single far/twin; echo 2 >source; echo built >output; ln output far/output; mkfifo fifo; mknod null c 1 3
        truncate -s 1T sparse; echo end >>sparse; echo >$'odd\n\xff*'; long=$(printf %0250d 0)
        for _ in $(seq 20); do mkdir $long; cd $long; done; echo deep >file"#,
    );
    ours.run("touch built-here");
    let inodes = ours.run("stat -c %i old/sub/big single single");
    tarn(testbed, &["quota", VOLUME, "4MB"]);
    let report: Value = serde_json::from_str(&merge(testbed, &ours, &["--json"], 0)).unwrap();
    assert_eq!(report["bytes"], 18);
    assert_eq!(ours.run("stat -c %i new/sub/big single far/twin"), inodes);
    ours.run("[ output -ef far/output -a source -nt built-here -a output -nt source ]");
    assert_eq!(tarn(testbed, &["diff", VOLUME, FORK]), "D\tbuilt-here\n");

    theirs.run("echo more >>sparse; mv output renamed; rm -r 0*");
    let inode = ours.run("stat -c %i output");
    assert!(merge(testbed, &ours, &[], 0).ends_with("file, D output, A renamed, M sparse"));
    assert_eq!(ours.run("stat -c %i renamed"), inode);
    assert_eq!(tarn(testbed, &["diff", VOLUME, FORK]), "D\tbuilt-here\n");
}

#[test]
fn a_conflict_a_dry_run_and_a_full_quota_change_nothing() {
    let testbed = &new_testbed(&[]);
    let [ours, theirs] = forked(testbed, "mkdir gone; echo 0 | tee both same gone/file");
    theirs.run("echo fork >both; echo 1 >same; rm -r gone; head -c 3M /dev/urandom >large");
    ours.run("echo ours >both; echo 1 >same; echo new >gone/new");
    tarn(testbed, &["quota", VOLUME, "1MB"]);
    let before = tree::read(ours.path());
    assert_eq!(merge(testbed, &ours, &[], CONFLICT), "C both, C gone");
    assert_eq!(
        merge(testbed, &ours, &["--dry-run"], CONFLICT),
        "D gone/file, A large, C both, C gone"
    );
    let report = merge(testbed, &ours, &["--dry-run", "--ours", "--json"], 0);
    let report: Value = serde_json::from_str(&report).unwrap();
    assert_eq!(report["conflicts"][0], json!({ "path": "both", "winner": "ours" }));
    assert_eq!(
        report["changes"][1],
        json!({ "path": "large", "change": "added", "is_directory": false })
    );
    let refusal = merge_command(testbed, FORK, ours.path()).arg("--theirs").output().unwrap();
    assert!(
        String::from_utf8_lossy(&refusal.stderr).contains("/large: Disk quota exceeded"),
        "{refusal:?}"
    );
    assert_eq!(tree::read(ours.path()), before);

    tarn(testbed, &["quota", VOLUME, "none"]);
    assert_eq!(
        merge(testbed, &ours, &["--theirs"], 0),
        "M both, D gone/, D gone/file, D gone/new, A large"
    );
}

#[test]
fn what_is_left_out_stays_as_it_is_and_comes_with_a_later_merge() {
    let testbed = &new_testbed(&[]);
    let [ours, theirs] = forked(
        testbed,
        "mkdir -p src/gone docs; touch src/gone/{a.c,a.o} rewritten; echo 0 >rewritten",
    );
    theirs.run("rm -r src/gone rewritten; touch src/b.{c,o} docs/page");
    let mut writer = theirs.spawn(
        "exec python3 -uc 'import time; f = open(\"rewritten\", \"w\"); print(); time.sleep(600)'",
    );
    writer.line();
    let output = merge_command(testbed, FORK, &ours.join("src")).arg("--exclude=*.o").output();
    assert_eq!(ended_with(0, output.unwrap()), "A b.c, D gone/a.c");
    assert_eq!(
        merge(testbed, &ours, &[], 0),
        "A docs/page, A src/b.o, D src/gone/, D src/gone/a.o"
    );
    assert_eq!(ours.run("cat rewritten"), "0");
}

#[test]
fn an_ordinary_user_merges_read_only_trees_and_others_files_but_not_into_others_directories() {
    const USER: u32 = 4242;
    let testbed = &new_testbed(&[]);
    let fill = "mkdir -p old/sub closed; touch old/sub/file; chmod -R a-w old; chown -R 4242:4242 .; chown 0 closed";
    let [ours, theirs] = forked(testbed, fill);
    theirs.run("mv old new; echo 1 | tee new/sub/roots closed/file");
    let program = testbed.scratch().join("tarn");
    fs::copy(TARN, &program).unwrap();
    for directory in ours.path().ancestors().skip(1).take(2) {
        fs::set_permissions(directory, Permissions::from_mode(0o755)).unwrap();
    }
    let merge_as_user = |flags: &[&str], status| {
        let mut command = std::process::Command::new(&program);
        command.envs(testbed.tarn().get_envs().filter_map(|(name, value)| Some((name, value?))));
        command.uid(USER).gid(USER).args(["merge", FORK]).arg(ours.path()).args(flags);
        ended_with(status, command.output().unwrap())
    };
    let before = tree::read(ours.path());
    assert_eq!(merge_as_user(&[], 5), "");
    assert_eq!(tree::read(ours.path()), before);
    let report: Value =
        serde_json::from_str(&merge_as_user(&["--exclude=closed", "--json"], 0)).unwrap();
    assert_eq!(report["lacking_attributes"][0]["path"], "new/sub/roots");
    assert_eq!(ours.run("ls -A; stat -c %a new new/sub"), "closed\nnew\n555\n555");

    theirs.run("rm -r new");
    assert_eq!(
        merge_as_user(&["--exclude=closed"], 0),
        "D new/, D new/sub/, D new/sub/file, D new/sub/roots"
    );
}

#[test]
fn a_merge_follows_no_link_out_of_the_volume() {
    let testbed = &new_testbed(&[]);
    let [ours, theirs] = forked(testbed, "mkdir dir; echo 0 >dir/file");
    let outside = testbed.scratch().join("outside");
    theirs.run("echo 1 | tee dir/file dir/new");
    ours.run(&format!("mv dir {0}; ln -s {0} dir", outside.display()));
    let before = tree::read(&outside);
    assert_eq!(merge(testbed, &ours, &["--theirs"], 0), "D dir, A dir/, A dir/file, A dir/new");
    assert_eq!(tree::read(&outside), before);
}
