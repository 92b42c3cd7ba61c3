//! Generates the gRPC code, with no need of `protoc`.

/// These hold keys, and so are not `Debug`.
const SECRET_BEARERS: [&str; 7] = [
    "CreateVolume",
    "DeleteVolume",
    "ValidateVolumeCapabilities",
    "CreateSnapshot",
    "DeleteSnapshot",
    "ControllerExpandVolume",
    "NodePublishVolume",
];

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    let descriptors = protox::compile(["csi.proto"], ["proto"])?;
    let generator = tonic_prost_build::configure().build_transport(false).btree_map(".");
    let secretive = SECRET_BEARERS.map(|call| format!(".csi.v1.{call}Request"));
    Ok(generator.skip_debug(secretive).compile_fds(descriptors)?)
}
