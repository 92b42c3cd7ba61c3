//! Making and growing volumes. Each step finds what an earlier call has done, so any call can be repeated.

use serde::Deserialize;
use tarn_cloud::PrefixUrl;
use tonic::{Code, Status};

use crate::calls::{Variables, missing, unless};
use crate::command::Tarn;
use crate::names;
use crate::proto::volume_content_source::Type as Source;
use crate::proto::{CapacityRange, VolumeContentSource};

/// The sizes that a caller would accept.
#[derive(Clone, Copy)]
pub(crate) struct Sizes {
    least: u64,
    most: Option<u64>,
}

impl Sizes {
    pub(crate) fn of(range: CapacityRange) -> Result<Self, Status> {
        match (range.required_bytes.try_into(), range.limit_bytes.try_into()) {
            (Ok(least), Ok(0)) => Ok(Self { least, most: None }),
            (Ok(least), Ok(most)) if least <= most => Ok(Self { least, most: Some(most) }),
            _ => Err(Status::invalid_argument("no size is in that capacity_range")),
        }
    }

    /// The quota to set, unless any will do.
    fn chosen(self) -> Option<u64> {
        Some(self.least).filter(|least| *least > 0).or(self.most)
    }

    fn allow_as_much_as(self, quota: Option<u64>) -> bool {
        self.most.is_none_or(|most| quota.is_some_and(|quota| quota <= most))
    }
}

/// A volume that is to be made.
pub(crate) struct Order {
    pub(crate) url: String,
    owner: String,
    parent: Option<String>,
    sizes: Sizes,
}

/// A line of `tarn list`.
#[derive(Deserialize)]
struct Listed {
    url: String,
    state: String,
    parent: Option<String>,
    trouble: Option<String>,
}

/// What `tarn quota` prints.
#[derive(Default, Deserialize)]
struct Space {
    bytes: Option<u64>,
    bytes_limit: Option<u64>,
}

impl Order {
    pub(crate) fn new(
        name: &str,
        mut parameters: Variables,
        source: Option<&VolumeContentSource>,
        sizes: Sizes,
    ) -> Result<Self, Status> {
        let invalid = Status::invalid_argument;
        let prefix =
            parameters.remove("prefix").ok_or_else(|| missing("the parameter `prefix`"))?;
        let prefix: PrefixUrl = prefix.parse().map_err(|why| invalid(format!("prefix: {why}")))?;
        let owner = parameters.remove("owner").unwrap_or("0:0".into());
        let is_id = |id: &str| id.parse().is_ok_and(|id: u32| id != u32::MAX);
        if !owner.split_once(':').is_some_and(|(user, group)| is_id(user) && is_id(group)) {
            return Err(invalid("the parameter `owner` is not of the form UID:GID".to_owned()));
        }
        if let Some(other) = parameters.keys().find(|it| !it.starts_with("csi.storage.k8s.io/")) {
            return Err(invalid(format!("the parameter {other:?} is neither prefix nor owner")));
        }
        let parent = source.map(|source| match &source.r#type {
            Some(Source::Snapshot(it)) => names::url("snapshot_id", &it.snapshot_id),
            Some(Source::Volume(it)) => names::url("volume_id", &it.volume_id),
            None => Err(missing("the type of volume_content_source")),
        });
        let url = format!("{prefix}/{}", names::stored(name)?);
        Ok(Self { url, owner, parent: parent.transpose()?, sizes })
    }

    /// Gives the volume's quota.
    pub(crate) fn carry_out(&self, tarn: &Tarn) -> Result<Option<u64>, Status> {
        let failure = match self.make(tarn) {
            // The source may have been deleted since an earlier call made the clone.
            Err(status) if matches!(status.code(), Code::AlreadyExists | Code::NotFound) => status,
            outcome => return outcome,
        };
        let url = &self.url;
        let differs = |how: &str| Status::already_exists(format!("{url} is taken by {how}"));
        let found = find(tarn, url)?.ok_or(failure)?;
        // A fork of a point has the volume itself for its parent. No snapshot's name has a colon.
        let parent = self.parent.as_deref().map(|url| match url.rsplit_once('@') {
            Some((volume, time)) if time.contains(':') => volume,
            _ => url,
        });
        match &*found.state {
            "retired" => return Err(differs("a deleted volume whose clones live on")),
            _ if found.parent.as_deref() != parent => {
                return Err(differs("a volume of another source"));
            }
            // Nobody has been told of it, so it holds nothing, unless another controller has finished it since.
            "unfinished" => {
                let destroyed = tarn.run(&["destroy", url, "--yes", "--if-unfinished"]);
                if unless(Code::AlreadyExists, destroyed)?.is_some() {
                    return self.make(tarn);
                }
            }
            _ => {}
        }
        let found = space(tarn, url, None)?;
        let (quota, size) = (found.bytes_limit, self.sizes.chosen());
        // The call that made the fork may have ended while it still had its parent's quota.
        if let Some(source) = self.parent.as_deref().filter(|_| size.is_some())
            && (quota <= size || may_have_inherited(tarn, source, quota)?)
        {
            Space { bytes_limit: size, ..found }.limit_if_enough()?;
            return if quota == size { Ok(quota) } else { self.size_fork(tarn) };
        }
        let fits = self.sizes.least <= quota.unwrap_or(0) && self.sizes.allow_as_much_as(quota);
        if fits { Ok(quota) } else { Err(differs("a volume of another size")) }
    }

    fn make(&self, tarn: &Tarn) -> Result<Option<u64>, Status> {
        let Some(parent) = &self.parent else {
            let quota = self.sizes.chosen().map(|bytes| format!("--quota={bytes}"));
            let words = ["create", &self.url, "--owner", &self.owner].into_iter();
            tarn.run(&Vec::from_iter(words.chain(quota.as_deref())))?;
            return Ok(self.sizes.chosen());
        };
        tarn.run(&["fork", parent, &self.url])?;
        match self.size_fork(tarn) {
            // The caller will not come back for it.
            Err(status) if status.code() == Code::OutOfRange => {
                destroy(tarn, &self.url).and(Err(status))
            }
            outcome => outcome,
        }
    }

    fn size_fork(&self, tarn: &Tarn) -> Result<Option<u64>, Status> {
        space(tarn, &self.url, self.sizes.chosen())?.limit_if_enough()
    }
}

impl Space {
    fn limit_if_enough(self) -> Result<Option<u64>, Status> {
        match self {
            Self { bytes: Some(bytes), bytes_limit: Some(limit) } if bytes > limit => Err(
                Status::out_of_range(format!("its source holds {bytes} bytes, so ask for more")),
            ),
            space => Ok(space.bytes_limit),
        }
    }
}

/// If not, the fork has been expanded since it was made.
fn may_have_inherited(tarn: &Tarn, source: &str, quota: Option<u64>) -> Result<bool, Status> {
    let source = unless(Code::NotFound, space(tarn, source, None))?;
    Ok(source.is_some_and(|source| source.bytes_limit == quota))
}

/// Raises the quota if it is too low, and gives the volume's size. One with no quota is large enough already.
pub(crate) fn expand(tarn: &Tarn, url: &str, sizes: Sizes) -> Result<u64, Status> {
    let size = sizes.chosen().ok_or_else(|| missing("capacity_range"))?;
    match space(tarn, url, None)?.bytes_limit {
        Some(quota) if quota < size => space(tarn, url, Some(size)).map(|_| size),
        quota if sizes.allow_as_much_as(quota) => Ok(quota.unwrap_or(size)),
        _ => Err(Status::out_of_range(format!("{url} is larger than that already"))),
    }
}

pub(crate) fn destroy(tarn: &Tarn, url: &str) -> Result<(), Status> {
    tarn.run(&["destroy", url, "--yes"])
}

pub(crate) fn require(tarn: &Tarn, url: &str) -> Result<(), Status> {
    let usable = find(tarn, url)?.filter(|it| !matches!(&*it.state, "unfinished" | "retired"));
    usable.map(drop).ok_or_else(|| Status::not_found(format!("there is no volume at {url}")))
}

fn find(tarn: &Tarn, url: &str) -> Result<Option<Listed>, Status> {
    match tarn.ask::<Listed>(&["list", url])?.into_iter().find(|listed| listed.url == url) {
        Some(Listed { trouble: Some(why), .. }) => Err(Status::internal(format!("{url}: {why}"))),
        found => Ok(found),
    }
}

/// What the volume holds and may hold, once it has been given any `new_quota`.
fn space(tarn: &Tarn, url: &str, new_quota: Option<u64>) -> Result<Space, Status> {
    let new_quota = new_quota.map(|bytes| bytes.to_string());
    let rest = new_quota.iter().chain(&tarn.network_flags).map(String::as_str);
    Ok(tarn.ask(&Vec::from_iter(["quota", url].into_iter().chain(rest)))?.pop().unwrap_or_default())
}
