//! No crate of the workspace has a circle of imports.

use std::path::Path;
use std::process::Command;

use serde_json::Value;
use tarn_circles::circles_in;

#[test]
fn no_modules_import_each_other_in_a_circle() {
    let mut cargo = Command::new(env!("CARGO"));
    let output = cargo.args(["metadata", "--no-deps", "--format-version=1"]).output().unwrap();
    let workspace: Value = serde_json::from_slice(&output.stdout).unwrap();
    let packages = workspace["packages"].as_array().unwrap();
    let mut faults = Vec::new();
    for target in packages.iter().flat_map(|package| package["targets"].as_array().unwrap()) {
        let root = Path::new(target["src_path"].as_str().unwrap());
        let name = root.strip_prefix(workspace["workspace_root"].as_str().unwrap()).unwrap();
        for circle in circles_in(root).unwrap() {
            let (members, imports) = (circle.members.join(" "), circle.imports.join("\n    "));
            faults.push(format!("A circle in {}: {members}\n    {imports}", name.display()));
        }
    }
    assert!(faults.is_empty(), "\n{}", faults.join("\n\n"));
}
