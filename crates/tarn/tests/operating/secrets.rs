//! What other users of the machine, and readers of its logs, must not learn.

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::os::unix::process::CommandExt;
use std::process::{Command, Output};

use tarn_testbed::{Testbed, VOLUME};

use crate::TARN;

const NOBODY: u32 = 65534;

#[test]
fn no_key_is_in_the_fullest_log_or_a_command_line() {
    let testbed = Testbed::with_volume(TARN);
    let mount = testbed.mount_with(|command| {
        command.env("RUST_LOG", "trace").env("AWS_SESSION_TOKEN", "the-session-token")
    });
    fs::write(mount.join("file"), "bytes").unwrap();
    let command_line = fs::read_to_string(format!("/proc/{}/cmdline", mount.pid())).unwrap();
    let public = [mount.log(), command_line, fs::read_to_string("/proc/mounts").unwrap()].concat();
    assert!(public.contains("TRACE"));
    assert!(!public.contains("tarn-secret") && !public.contains("the-session-token"), "{public}");
    for private in ["log", "cache"] {
        let path = mount.path().with_file_name(private);
        assert_eq!(fs::metadata(path).unwrap().mode() & 0o077, 0, "{private}");
    }
}

#[test]
fn a_password_in_an_endpoint_is_neither_logged_nor_quoted() {
    let testbed = Testbed::with_volume(TARN);
    let endpoint = testbed.endpoint().replace("://", "://user:hunter2@");
    for allow_http in ["true", "false"] {
        let mut command = testbed.tarn();
        command.args(["status", VOLUME]).env("AWS_ENDPOINT_URL", &endpoint);
        let output = command.env("AWS_ALLOW_HTTP", allow_http).env("RUST_LOG", "trace").output();
        let Output { status, stderr, .. } = output.unwrap();
        let said = String::from_utf8(stderr).unwrap();
        assert_eq!(status.success(), allow_http == "true", "{said}");
        assert!(said.contains("127.0.0.1") && !said.contains("hunter2"), "{said}");
    }
}

#[test]
fn a_bad_file_of_keys_is_not_quoted() {
    let scratch = Testbed::new(TARN, &[]);
    let helper = scratch.scratch().join("mount.tarn");
    symlink(TARN, &helper).unwrap();
    fs::write(scratch.scratch().join("keys"), "AWS_SECRET_ACCESS_KEY: hunter2\n").unwrap();
    let mut command = Command::new(helper);
    command.current_dir(scratch.scratch()).args(["s3://b/v", ".", "-o", "env-file=keys"]);
    let complaint = String::from_utf8(command.output().unwrap().stderr).unwrap();
    assert_eq!(complaint, "Error: keys: line 1 is not of the form NAME=VALUE\n");
}

#[test]
fn another_user_learns_nothing_from_the_daemon() {
    let testbed = Testbed::with_volume(TARN);
    let mount = testbed.mount();
    let device = fs::metadata(mount.path()).unwrap().dev();
    let socket = format!("/run/tarn/{}:{}", rustix::fs::major(device), rustix::fs::minor(device));
    // As if the folder had been opened up by mistake.
    let reachable = format!("{socket}.open").replace("/run/tarn/", "/run/tarn-test-");
    fs::hard_link(&socket, &reachable).unwrap();
    fs::set_permissions(&reachable, PermissionsExt::from_mode(0o777)).unwrap();
    let heard_by = |user| {
        let script = "import socket, sys
s = socket.socket(socket.AF_UNIX); s.connect(sys.argv[1]); print('connected')
s.send(b'\"Watch\"\\n'); print(s.recv(99).decode(), end='')";
        let mut python = Command::new("/usr/bin/python3");
        python.current_dir("/").uid(user).args(["-c", script, &reachable]);
        String::from_utf8(python.output().unwrap().stdout).unwrap()
    };
    let heard = [0, NOBODY].map(heard_by);
    fs::remove_file(&reachable).unwrap();
    assert_eq!(heard, ["connected\n{\"event\":\"ready\"}\n", "connected\n"]);
}

#[test]
fn a_source_of_keys_that_fails_is_named_and_its_token_is_not() {
    let testbed = Testbed::with_volume(TARN);
    let mut command = testbed.tarn();
    command.args(["status", VOLUME]).env_remove("AWS_ACCESS_KEY_ID").envs([
        ("AWS_CONTAINER_CREDENTIALS_FULL_URI", "http://127.0.0.1:1/role"),
        ("AWS_CONTAINER_AUTHORIZATION_TOKEN", "hunter2"),
        ("AWS_EC2_METADATA_DISABLED", "true"),
        ("HOME", "/nowhere"),
        ("RUST_LOG", "trace"),
    ]);
    let said = String::from_utf8(command.output().unwrap().stderr).unwrap();
    assert!(said.contains("127.0.0.1:1/role") && !said.contains("hunter2"), "{said}");
}
