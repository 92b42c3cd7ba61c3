//! Who may start a run, and as whom.

use insta::assert_snapshot;

use crate::Rig;

const AS_NOBODY: &str = "setpriv --reuid nobody --regid nogroup --clear-groups";

#[test]
fn another_user_is_gated_whether_root_starts_the_run_or_not() {
    let rig = &Rig::new();
    for (file, launcher) in
        [format!("{AS_NOBODY} tarn run ."), "tarn run . --user nobody".into()].iter().enumerate()
    {
        let mount = rig.testbed.mount();
        mount.run("chmod 755 ..; chmod 777 .");
        rig.testbed.set_store(r#"{"latency_ms": "400"}"#);
        let script = format!(
            "echo $(id -un; id -G; grep CapEff /proc/self/status) >{file}; echo saved; sleep 600"
        );
        let mut job = rig.spawn(&mount, &format!("{launcher} -- sh -c '{script}'"));
        assert_eq!(job.line().unwrap(), "saved");
        mount.crash();
        rig.testbed.set_store(r#"{"latency_ms": "0"}"#);
        let said = rig.testbed.mount().run(&format!("stat -c %U {file}; cat {file}"));
        assert_eq!(said, "nobody\nnobody 65534 CapEff: 0000000000000000");
    }
}

#[test]
fn a_user_can_reopen_its_output_and_become_root_as_sudo_does() {
    let rig = &Rig::new();
    let said = rig.run(
        &rig.testbed.mount(),
        "
        chmod 755 .. .; install -m 4750 -g nogroup $(which id) $local/id-as-root
        tarn run . --user nobody -- sh -c 'echo $USER >/dev/stdout; id-as-root -u'",
    );
    assert_eq!(said, "nobody\n0");
}

#[test]
fn without_the_privilege_it_runs_nothing_and_says_what_it_needs() {
    let rig = &Rig::new();
    let said = rig.run(
        &rig.testbed.mount(),
        &format!(
            "
        chmod 755 .. .
        setpriv --bounding-set -sys_admin tarn run . -- echo ran || echo $?
        {AS_NOBODY} tarn run . --user root -- echo ran || echo $?"
        ),
    );
    assert_snapshot!(said, @"
    Error: cannot begin a run: holding the network takes the capability CAP_SYS_ADMIN
    Hint: A run needs root with CAP_SYS_ADMIN, CAP_NET_ADMIN, CAP_NET_RAW and CAP_SYS_PTRACE, or another user who may make a user namespace.
    Hint: Without `tarn run` the command is as safe, and slower.
    125
    Error: cannot begin a run: only root may pass --user
    125
    ");
}
