//! The calls about volumes and snapshots in the store.

use std::path::PathBuf;
use std::sync::Arc;

use tonic::{Code, Request, Response, Status};

use crate::calls::{Answer, Calls, Variables, missing, signed, unless};
use crate::command::Tarn;
use crate::proto::controller_server::Controller;
use crate::proto::controller_service_capability::{Rpc, rpc};
use crate::proto::validate_volume_capabilities_response::Confirmed;
use crate::proto::*;
use crate::volumes::{self, Order, Sizes};
use crate::{capability, names, snapshots};

pub(crate) struct Service {
    pub(crate) program: PathBuf,
    pub(crate) network_flags: Vec<String>,
    pub(crate) calls: Arc<Calls>,
}

impl Service {
    /// [`Calls::alone`], with a command that has the keys in `secrets`.
    async fn with_keys<T: Send + 'static>(
        &self,
        call: &'static str,
        subject: String,
        secrets: Variables,
        work: impl FnOnce(&Tarn) -> Result<T, Status> + Send + 'static,
    ) -> Answer<T> {
        let (program, network_flags) = (self.program.clone(), self.network_flags.clone());
        let variables = self.calls.variables(secrets);
        let work = || work(&Tarn { program, network_flags, variables: variables? });
        self.calls.alone(call, subject, work).await
    }
}

#[tonic::async_trait]
impl Controller for Service {
    async fn controller_get_capabilities(
        &self,
        _: Request<Empty>,
    ) -> Answer<ControllerGetCapabilitiesResponse> {
        use rpc::Type::*;
        let capabilities = [CreateDeleteVolume, CreateDeleteSnapshot, CloneVolume, ExpandVolume]
            .map(|it| ControllerServiceCapability { rpc: Some(Rpc { r#type: it.into() }) });
        Ok(Response::new(ControllerGetCapabilitiesResponse { capabilities: capabilities.into() }))
    }

    async fn create_volume(
        &self,
        request: Request<CreateVolumeRequest>,
    ) -> Answer<CreateVolumeResponse> {
        let asked = request.into_inner();
        self.with_keys("CreateVolume", asked.name.clone(), asked.secrets, move |tarn| {
            asked.volume_capabilities.first().ok_or_else(|| missing("volume_capabilities"))?;
            capability::check_all(&asked.volume_capabilities)?;
            let sizes = Sizes::of(asked.capacity_range.unwrap_or_default())?;
            let content_source = asked.volume_content_source;
            let order = Order::new(&asked.name, asked.parameters, content_source.as_ref(), sizes)?;
            let capacity_bytes = order.carry_out(tarn)?.map_or(0, signed);
            let volume = Volume { capacity_bytes, volume_id: order.url, content_source };
            Ok(CreateVolumeResponse { volume: Some(volume) })
        })
        .await
    }

    async fn delete_volume(&self, request: Request<DeleteVolumeRequest>) -> Answer<Empty> {
        let DeleteVolumeRequest { volume_id: id, secrets } = request.into_inner();
        self.with_keys("DeleteVolume", id.clone(), secrets, move |tarn| {
            let outcome = names::url("volume_id", &id).and_then(|it| volumes::destroy(tarn, &it));
            unless(Code::NotFound, outcome).map(|_| Empty {})
        })
        .await
    }

    async fn validate_volume_capabilities(
        &self,
        request: Request<ValidateVolumeCapabilitiesRequest>,
    ) -> Answer<ValidateVolumeCapabilitiesResponse> {
        let ValidateVolumeCapabilitiesRequest { volume_id: id, volume_capabilities, secrets } =
            request.into_inner();
        self.with_keys("ValidateVolumeCapabilities", id.clone(), secrets, move |tarn| {
            volume_capabilities.first().ok_or_else(|| missing("volume_capabilities"))?;
            volumes::require(tarn, &names::url("volume_id", &id)?)?;
            let (confirmed, message) = match capability::check_all(&volume_capabilities) {
                Ok(()) => (Some(Confirmed { volume_capabilities }), String::new()),
                Err(status) => (None, status.message().to_owned()),
            };
            Ok(ValidateVolumeCapabilitiesResponse { confirmed, message })
        })
        .await
    }

    async fn controller_expand_volume(
        &self,
        request: Request<ControllerExpandVolumeRequest>,
    ) -> Answer<ControllerExpandVolumeResponse> {
        let ControllerExpandVolumeRequest { volume_id: id, capacity_range, secrets } =
            request.into_inner();
        self.with_keys("ControllerExpandVolume", id.clone(), secrets, move |tarn| {
            let sizes = Sizes::of(capacity_range.ok_or_else(|| missing("capacity_range"))?)?;
            let size = volumes::expand(tarn, &names::url("volume_id", &id)?, sizes)?;
            Ok(ControllerExpandVolumeResponse { capacity_bytes: signed(size) })
        })
        .await
    }

    async fn create_snapshot(
        &self,
        request: Request<CreateSnapshotRequest>,
    ) -> Answer<CreateSnapshotResponse> {
        let CreateSnapshotRequest { source_volume_id: id, name, secrets } = request.into_inner();
        self.with_keys("CreateSnapshot", format!("{id}@{name}"), secrets, move |tarn| {
            let (name, volume) = (names::stored(&name)?, names::url("source_volume_id", &id)?);
            Ok(CreateSnapshotResponse { snapshot: Some(snapshots::take(tarn, volume, &name)?) })
        })
        .await
    }

    async fn delete_snapshot(&self, request: Request<DeleteSnapshotRequest>) -> Answer<Empty> {
        let DeleteSnapshotRequest { snapshot_id: id, secrets } = request.into_inner();
        self.with_keys("DeleteSnapshot", id.clone(), secrets, move |tarn| {
            let outcome =
                names::url("snapshot_id", &id).and_then(|it| snapshots::delete(tarn, &it));
            unless(Code::NotFound, outcome).map(|_| Empty {})
        })
        .await
    }
}
