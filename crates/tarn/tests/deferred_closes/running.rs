//! `tarn batch` stands in for its command: the status, signals and the terminal.

use std::os::unix::process::ExitStatusExt;

use insta::assert_snapshot;

use crate::Rig;

#[test]
fn it_ends_as_its_command_does() {
    let Rig { testbed, .. } = &Rig::new();
    let mount = testbed.mount();
    let run = |script: &str| {
        let mut batch = testbed.tarn();
        batch.arg("batch").arg(mount.path()).args(["--", "sh", "-c", script]).status().unwrap()
    };
    assert_eq!(run("exit 7").code(), Some(7));
    assert_eq!(run("kill -INT $$").signal(), Some(libc::SIGINT));
    assert_eq!(run("kill -PIPE $$").signal(), Some(libc::SIGPIPE));
}

#[test]
fn its_own_failures_have_statuses_of_their_own() {
    let Rig { tarn, testbed, .. } = &Rig::new();
    let said = testbed.mount().run(&format!(
        "exec 2>&1
         {tarn} batch /proc -- echo ran || echo $?
         {tarn} batch . -- no-such-command || echo $?
         {tarn} batch . -- / || echo $?"
    ));
    assert_snapshot!(said, @"
    Error: cannot begin a batch: /proc is not inside a mounted volume
    Hint: `findmnt -t fuse.tarn,fuseblk.tarn` lists the mounts.
    125
    Error: cannot run the command: no-such-command: No such file or directory
    127
    Error: cannot run the command: /: Permission denied
    126
    ");
}

#[test]
fn a_signal_is_passed_on_and_what_the_command_then_writes_is_saved() {
    let Rig { tarn, testbed, .. } = &Rig::new();
    let mount = testbed.mount();
    let script =
        r#"trap "echo bye > farewell; exit 3" TERM; kill -TERM $PPID; while :; do :; done"#;
    assert_eq!(mount.run(&format!("{tarn} batch . -- bash -c '{script}' || echo $?")), "3");
    mount.crash();
    assert_eq!(testbed.mount().run("cat farewell"), "bye");
}

#[test]
fn the_command_has_the_terminal_and_gets_an_interrupt_once() {
    let Rig { tarn, testbed, .. } = &Rig::new();
    let said = testbed.mount().run(&format!(
        r#"python3 - <<'END'
import os, pty, signal
command = """
import signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGINT, signal.SIGTERM])
print("heard", open("/dev/tty").readline().strip(), flush=True)
while (got := signal.sigwaitinfo([signal.SIGINT, signal.SIGTERM])).si_signo == signal.SIGINT:
    print("interrupted by", "a process" if got.si_pid else "the terminal", flush=True)
"""
batch, terminal = pty.fork()
if batch == 0:
    os.execv("{tarn}", ["tarn", "batch", ".", "--", "python3", "-c", command])
lines = open(terminal, closefd=False)
def expect(start):
    print(next(line.strip().removeprefix("^C") for line in lines if start in line))
os.write(terminal, b"typed\n")
expect("heard")
os.write(terminal, b"\x03")
expect("interrupted")
os.kill(batch, signal.SIGTERM)
print(os.waitpid(batch, 0)[1])
try:
    print(lines.readline())
except OSError:
    print("nothing more")
END"#
    ));
    assert_eq!(said, "heard typed\ninterrupted by the terminal\n0\nnothing more");
}
