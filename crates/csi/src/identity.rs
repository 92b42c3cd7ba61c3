//! The calls by which the driver says what it is.

use tonic::{Request, Response};

use crate::calls::Answer;
use crate::proto::identity_server::Identity;
use crate::proto::plugin_capability::{self as capability, Type, service, volume_expansion};
use crate::proto::{Empty, GetPluginCapabilitiesResponse, GetPluginInfoResponse, PluginCapability};

/// What a StorageClass or a PersistentVolume calls the driver.
const NAME: &str = "csi.tarn";

pub(crate) struct Service;

#[tonic::async_trait]
impl Identity for Service {
    async fn get_plugin_info(&self, _: Request<Empty>) -> Answer<GetPluginInfoResponse> {
        let vendor_version = env!("CARGO_PKG_VERSION").into();
        Ok(Response::new(GetPluginInfoResponse { name: NAME.into(), vendor_version }))
    }

    async fn get_plugin_capabilities(
        &self,
        _: Request<Empty>,
    ) -> Answer<GetPluginCapabilitiesResponse> {
        let controller = capability::Service { r#type: service::Type::ControllerService.into() };
        let online = capability::VolumeExpansion { r#type: volume_expansion::Type::Online.into() };
        let capabilities = [Type::Service(controller), Type::VolumeExpansion(online)]
            .map(|it| PluginCapability { r#type: Some(it) });
        Ok(Response::new(GetPluginCapabilitiesResponse { capabilities: capabilities.into() }))
    }

    /// It does not ask the agent. A failure would have the driver restarted, which would not bring the agent back.
    async fn probe(&self, _: Request<Empty>) -> Answer<Empty> {
        Ok(Response::new(Empty {}))
    }
}
