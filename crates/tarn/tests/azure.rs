//! What is Azure's own. `scripts/test-stores.sh azurite` builds these for Azurite, and runs them.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::process::Command;
use std::thread;

use tarn_testbed::{Placement, Testbed, VOLUME, fingerprint, run_script, succeed};

const TARN: &str = env!("CARGO_BIN_EXE_tarn");

#[track_caller]
fn assert_fails(command: &mut Command, status: i32, words: &str) {
    let output = command.output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(status) && said.contains(words), "{output:?}");
}

/// A shared access signature for the container.
fn signature(testbed: &Testbed, rights: &str) -> String {
    let sign = format!(
        r"printf '{rights}\n\n2100-01-01\n/blob/tarn/bucket\n\n\n\n2019-12-12\nc\n\n\n\n\n\n' | openssl dgst -sha256 -hmac tarn-secret -binary | base64"
    );
    let signed = run_script(testbed.scratch(), &sign).replace('+', "%2B").replace('=', "%3D");
    format!("sv=2019-12-12&sr=c&sp={rights}&se=2100-01-01&sig={signed}")
}

#[test]
#[ignore = "it needs Azurite"]
fn a_volume_is_forked_merged_copied_listed_and_destroyed() {
    let (testbed, fork, copy) =
        (Testbed::with_volume(TARN), "az://bucket/a fork+ü", "az://bucket/copy");
    let tarn = |args: &[&str]| succeed(testbed.tarn().args(args));
    let crashed = testbed.mount();
    crashed.run(
        "head -c 20M /dev/urandom >large; for name in $(seq 300); do echo $name >>$name; done",
    );
    crashed.crash();
    let ours = testbed.mount();
    tarn(&["snapshot", VOLUME, "first"]);
    tarn(&["fork", &format!("{VOLUME}@first"), fork]);
    let theirs = testbed.mount_placed(Placement { url: fork, ..Placement::default() });
    theirs.run("cat large >copy; rm large");
    theirs.unmount();
    assert_eq!(
        succeed(testbed.tarn().args(["merge", fork]).arg(ours.path())),
        "A\tcopy\nD\tlarge\n"
    );
    let tree = fingerprint(ours.path());
    ours.unmount();
    testbed.collect_garbage();
    tarn(&["copy", VOLUME, copy]);
    let listed = tarn(&["list", "az://bucket"]);
    assert!([VOLUME, fork, copy].iter().all(|url| listed.contains(url)), "{listed}");
    assert_fails(testbed.tarn().args(["create", VOLUME]), 4, "already");
    tarn(&["snapshot", VOLUME, "first", "--delete"]);
    for url in [fork, VOLUME] {
        tarn(&["fsck", url, "--data"]);
        tarn(&["destroy", url, "--yes"]);
        tarn(&["create", url]);
    }
    assert_eq!(
        fingerprint(testbed.mount_placed(Placement { url: copy, ..Placement::default() }).path()),
        tree
    );
}

#[test]
#[ignore = "it needs Azurite"]
fn a_mount_takes_another_signature_only_if_that_will_do() {
    let testbed = Testbed::with_volume(TARN);
    let mount = testbed.mount();
    let give = |rights| {
        let mut command = testbed.tarn();
        command.arg("credentials").arg(mount.path()).env_remove("AZURE_STORAGE_KEY");
        command.env("AZURE_STORAGE_SAS_TOKEN", signature(&testbed, rights));
        command
    };
    assert_fails(&mut give("rl"), 5, "keeps its old keys");
    assert!(succeed(give("racwdl").arg("--json")).contains(r#""changed":true"#));
    mount.run("echo saved >file");
    mount.unmount();
    testbed.fsck();
}

#[test]
#[ignore = "it needs Azurite"]
fn a_signature_does_for_a_key_and_one_that_may_only_read_is_refused_writes() {
    let testbed = Testbed::with_volume(TARN);
    let signed = |rights| {
        let mut command = testbed.tarn();
        command
            .env_remove("AZURE_STORAGE_KEY")
            .env("AZURE_STORAGE_SAS_TOKEN", signature(&testbed, rights));
        command
    };
    succeed(signed("rcwdl").args(["create", "az://bucket/other"]));
    succeed(signed("rl").args(["fsck", "az://bucket/other", "--data"]));
    assert_fails(signed("rl").args(["snapshot", VOLUME, "first"]), 5, "not allowed");
    assert_fails(signed("rl").args(["destroy", "az://bucket/other", "--yes"]), 5, "not allowed");
    succeed(signed("rcwdl").args(["destroy", "az://bucket/other", "--yes"]));
}

#[test]
#[ignore = "it needs Azurite"]
fn bad_settings_are_refused_for_their_reasons() {
    let testbed = Testbed::with_volume(TARN);
    let status = |name: &str, value: &str| {
        let mut command = testbed.tarn();
        command.args(["status", VOLUME]).env(name, value);
        command
    };
    assert_fails(&mut status("AZURE_STORAGE_KEY", "d3Jvbmc="), 5, "AZURE_");
    assert_fails(&mut status("AZURE_STORAGE_KEY", "no base64"), 1, "bad Azure settings");
    assert_fails(&mut status("AZURE_ALLOW_HTTP", ""), 1, "is not encrypted");
    assert_fails(
        testbed.tarn().args(["create", "az://absent/volume"]),
        5,
        "the container absent does not exist",
    );
    assert_fails(testbed.tarn().args(["status", "az://bucket/absent"]), 3, "no volume");
    assert_fails(testbed.tarn().args(["create", "gs://bucket/volume"]), 2, "not supported");
}

#[test]
#[ignore = "it needs Azurite"]
fn with_no_secret_a_token_is_asked_for() {
    let testbed = Testbed::with_volume(TARN);
    let source = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}/token", source.local_addr().unwrap());
    let token = r#"{"access_token": "made-up", "expires_in": "3600", "expires_on": "4102444800"}"#;
    thread::spawn(move || {
        for stream in source.incoming().map(Result::unwrap) {
            let lines = BufReader::new(&stream).lines().map(Result::unwrap);
            let request = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
            let (status, body) = if request[0].contains("client_id=known") {
                (200, token)
            } else {
                (400, "unknown")
            };
            write!(&stream, "HTTP/1.1 {status} -\r\nconnection: close\r\n\r\n{body}").unwrap();
        }
    });
    let as_identity = |id| {
        let mut command = testbed.tarn();
        command
            .env_remove("AZURE_STORAGE_KEY")
            .env("IDENTITY_ENDPOINT", &url)
            .env("AZURE_CLIENT_ID", id);
        command.args(["status", VOLUME]);
        command
    };
    assert_fails(&mut as_identity("other"), 5, "no Azure credentials: 127.0.0.1 answered 400");
    // Azurite takes no token over plain HTTP, so this shows only that the request got there.
    assert_fails(&mut as_identity("known"), 5, "not allowed");
}
