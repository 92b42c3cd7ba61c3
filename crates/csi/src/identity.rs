//! The calls by which the driver says what it is.

use tonic::{Request, Response};

use self::registration::registration_server::Registration;
use self::registration::{PluginInfo, RegistrationStatus};
use crate::calls::Answer;
use crate::proto::identity_server::Identity;
use crate::proto::plugin_capability::{self as capability, Type, service, volume_expansion};
use crate::proto::{Empty, GetPluginCapabilitiesResponse, GetPluginInfoResponse, PluginCapability};

#[allow(unreachable_pub, reason = "it is generated")]
pub(crate) mod registration {
    tonic::include_proto!("pluginregistration");
}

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

#[tonic::async_trait]
impl Registration for Service {
    /// It names no endpoint, so the kubelet makes its other calls on the same socket.
    async fn get_info(&self, _: Request<registration::Empty>) -> Answer<PluginInfo> {
        let (r#type, supported_versions) = ("CSIPlugin".into(), vec!["1.0.0".into()]);
        Ok(Response::new(PluginInfo { r#type, name: NAME.into(), supported_versions }))
    }

    async fn notify_registration_status(
        &self,
        request: Request<RegistrationStatus>,
    ) -> Answer<registration::Empty> {
        match request.into_inner() {
            RegistrationStatus { plugin_registered: true, .. } => {
                tracing::info!("the kubelet has registered the driver");
            }
            RegistrationStatus { error, .. } => {
                tracing::error!(error, "the kubelet has refused the driver");
            }
        }
        Ok(Response::new(registration::Empty {}))
    }
}
