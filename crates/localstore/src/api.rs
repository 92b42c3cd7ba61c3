//! The S3 operations.

use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use futures::TryStreamExt;
use md5::{Digest, Md5};
use s3s::dto::*;
use s3s::{Body, S3, S3Error, S3Request, S3Response, S3Result, s3_error};

use crate::disk::{Disk, Header, PendingVersion, Stored};
use crate::gate::Plan;
use crate::listing::{list, list_unordered};
use crate::multipart::{UPLOADS, Upload};
use crate::rivals::Rivals;

type Reply<T> = S3Result<S3Response<T>>;

/// `If-Match` and `If-None-Match` on a write.
#[derive(Default)]
struct Conditions {
    if_match: Option<ETagCondition>,
    if_none_match: Option<ETagCondition>,
}

impl Conditions {
    fn are_given(&self) -> bool {
        self.if_match.is_some() || self.if_none_match.is_some()
    }

    fn check(&self, current: Option<&Header>) -> S3Result<()> {
        let matches = |condition: &ETagCondition| {
            current.is_some_and(|header| {
                condition.as_etag().is_none_or(|e_tag| e_tag.value() == header.e_tag)
            })
        };
        if self.if_match.is_some() && current.is_none() {
            return Err(s3_error!(NoSuchKey));
        }
        if !self.if_match.as_ref().is_none_or(matches) || self.if_none_match.iter().any(matches) {
            return Err(s3_error!(PreconditionFailed));
        }
        Ok(())
    }
}

pub(crate) struct Api {
    disk: Arc<Disk>,
    rivals: Rivals,
}

impl Api {
    pub(crate) fn new(disk: Disk) -> Self {
        Self { disk: Arc::new(disk), rivals: Rivals::default() }
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Disk) -> Result<T> + Send + 'static,
    ) -> S3Result<T> {
        let disk = self.disk.clone();
        let outcome = tokio::task::spawn_blocking(move || work(&disk)).await;
        outcome.map_err(S3Error::internal_error)?.map_err(|error| {
            error.downcast().unwrap_or_else(|error| s3_error!(InternalError, "{error}"))
        })
    }

    /// Stages an object while its request is "on the way", and commits it on arrival.
    async fn write(
        &self,
        plan: Plan,
        name: String,
        header: Header,
        pieces: Vec<Bytes>,
        conditions: Conditions,
    ) -> S3Result<Option<ETag>> {
        let stage = move |disk: &Disk| {
            let e_tag = match plan.profile.is_directory_bucket() {
                true => hex::encode(fastrand::u128(..).to_le_bytes()),
                false => hex::encode(pieces.iter().fold(Md5::new(), Md5::chain_update).finalize()),
            };
            let header = Header { e_tag, ..header };
            Ok((disk.stage(&name, &header, pieces.into_iter().map(Ok))?, header.e_tag))
        };
        let (staged, e_tag) = self.on_disk(stage).await?;
        self.commit(plan, staged, conditions).await?;
        Ok(Some(ETag::Strong(e_tag)))
    }

    async fn commit(
        &self,
        plan: Plan,
        staged: PendingVersion,
        conditions: Conditions,
    ) -> S3Result<()> {
        let conditions = if plan.heeds_conditions() { conditions } else { Conditions::default() };
        plan.arrive().await?;
        let may_conflict = plan.profile.has_conflicts() && conditions.are_given();
        if may_conflict && !self.rivals.occupy(staged.destination(), plan.reply_at) {
            return Err(s3_error!(ConditionalRequestConflict));
        }
        self.on_disk(move |disk| disk.commit(&staged, |current| Ok(conditions.check(current)?)))
            .await
    }
}

fn open(disk: &Disk, name: &str) -> Result<Stored> {
    Ok(disk.get(name)?.ok_or_else(|| s3_error!(NoSuchKey))?)
}

async fn receive(body: Option<StreamingBlob>) -> S3Result<Vec<Bytes>> {
    let Some(body) = body else { return Ok(Vec::new()) };
    body.try_collect().await.map_err(|error| s3_error!(IncompleteBody, "{error}"))
}

fn header(content_type: Option<ContentType>, metadata: Option<Metadata>) -> Header {
    Header { e_tag: String::new(), content_type, metadata }
}

#[async_trait::async_trait]
impl S3 for Api {
    async fn put_object(&self, request: S3Request<PutObjectInput>) -> Reply<PutObjectOutput> {
        let (plan, input) = (Plan::of(&request), request.input);
        let name = format!("{}/{}", input.bucket, input.key);
        let header = header(input.content_type, input.metadata);
        let conditions =
            Conditions { if_match: input.if_match, if_none_match: input.if_none_match };
        let e_tag = self.write(plan, name, header, receive(input.body).await?, conditions).await?;
        Ok(S3Response::new(PutObjectOutput { e_tag, ..Default::default() }))
    }

    async fn get_object(&self, request: S3Request<GetObjectInput>) -> Reply<GetObjectOutput> {
        let (plan, input) = (Plan::of(&request), request.input);
        plan.arrive().await?;
        self.on_disk(move |disk| {
            let stored = open(disk, &format!("{}/{}", input.bucket, input.key))?;
            Conditions { if_match: input.if_match, if_none_match: None }
                .check(Some(&stored.header))?;
            let part = input
                .range
                .map(|range| range.check(stored.size))
                .transpose()
                .map_err(S3Error::from)?;
            let bytes = stored.read(part.clone().unwrap_or(0..stored.size))?;
            Ok(S3Response::new(GetObjectOutput {
                content_length: Some(bytes.len() as i64),
                content_range: part.map(|part| {
                    format!("bytes {}-{}/{}", part.start, part.end.saturating_sub(1), stored.size)
                }),
                body: Some(Body::from(bytes).into()),
                e_tag: Some(ETag::Strong(stored.header.e_tag)),
                last_modified: Some(stored.modified.into()),
                content_type: stored.header.content_type,
                metadata: stored.header.metadata,
                ..Default::default()
            }))
        })
        .await
    }

    async fn head_object(&self, request: S3Request<HeadObjectInput>) -> Reply<HeadObjectOutput> {
        Plan::of(&request).arrive().await?;
        let name = format!("{}/{}", request.input.bucket, request.input.key);
        let stored = self.on_disk(move |disk| open(disk, &name)).await?;
        Ok(S3Response::new(HeadObjectOutput {
            content_length: Some(stored.size as i64),
            e_tag: Some(ETag::Strong(stored.header.e_tag)),
            last_modified: Some(stored.modified.into()),
            content_type: stored.header.content_type,
            metadata: stored.header.metadata,
            ..Default::default()
        }))
    }

    async fn copy_object(&self, request: S3Request<CopyObjectInput>) -> Reply<CopyObjectOutput> {
        let (plan, input) = (Plan::of(&request), request.input);
        let CopySource::Bucket { bucket, key, .. } = input.copy_source else {
            return Err(s3_error!(NotImplemented));
        };
        let stage = move |disk: &Disk| {
            let name = format!("{}/{}", input.bucket, input.key);
            let staged = disk.stage_copy(&format!("{bucket}/{key}"), &name)?;
            Ok(staged.ok_or_else(|| s3_error!(NoSuchKey))?)
        };
        let (staged, Stored { header, modified, .. }) = self.on_disk(stage).await?;
        self.commit(plan, staged, Conditions::default()).await?;
        let (e_tag, last_modified) = (Some(ETag::Strong(header.e_tag)), Some(modified.into()));
        let result = CopyObjectResult { e_tag, last_modified, ..Default::default() };
        Ok(S3Response::new(CopyObjectOutput {
            copy_object_result: Some(result),
            ..Default::default()
        }))
    }

    async fn delete_object(
        &self,
        request: S3Request<DeleteObjectInput>,
    ) -> Reply<DeleteObjectOutput> {
        Plan::of(&request).arrive().await?;
        if request.input.if_match.is_some() {
            return Err(s3_error!(NotImplemented, "conditional deletes are not supported"));
        }
        let name = format!("{}/{}", request.input.bucket, request.input.key);
        self.on_disk(move |disk| Ok(disk.delete(&[name])?)).await?;
        Ok(S3Response::new(Default::default()))
    }

    async fn delete_objects(
        &self,
        request: S3Request<DeleteObjectsInput>,
    ) -> Reply<DeleteObjectsOutput> {
        Plan::of(&request).arrive().await?;
        let DeleteObjectsInput { bucket, delete: Delete { objects, quiet }, .. } = request.input;
        if objects.len() > 1000 {
            return Err(s3_error!(MalformedXML, "a bulk delete takes at most 1,000 keys"));
        }
        let names: Vec<_> =
            objects.iter().map(|object| format!("{bucket}/{}", object.key)).collect();
        self.on_disk(move |disk| Ok(disk.delete(&names)?)).await?;
        let report = |object: ObjectIdentifier| DeletedObject {
            key: Some(object.key),
            ..Default::default()
        };
        let deleted = (quiet != Some(true)).then(|| objects.into_iter().map(report).collect());
        Ok(S3Response::new(DeleteObjectsOutput { deleted, ..Default::default() }))
    }

    async fn list_objects_v2(
        &self,
        request: S3Request<ListObjectsV2Input>,
    ) -> Reply<ListObjectsV2Output> {
        let (plan, input) = (Plan::of(&request), request.input);
        plan.arrive().await?;
        self.on_disk(move |disk| {
            Ok(S3Response::new(match plan.profile.is_directory_bucket() {
                true => list_unordered(disk, input)?,
                false => list(disk, input)?,
            }))
        })
        .await
    }

    async fn list_objects(&self, request: S3Request<ListObjectsInput>) -> Reply<ListObjectsOutput> {
        let request = request.map_input(|input| ListObjectsV2Input {
            bucket: input.bucket,
            prefix: input.prefix,
            delimiter: input.delimiter,
            start_after: input.marker,
            encoding_type: input.encoding_type,
            max_keys: input.max_keys,
            ..Default::default()
        });
        Ok(self.list_objects_v2(request).await?.map_output(|output| ListObjectsOutput {
            name: output.name,
            prefix: output.prefix,
            delimiter: output.delimiter,
            max_keys: output.max_keys,
            encoding_type: output.encoding_type,
            is_truncated: output.is_truncated,
            next_marker: output.next_continuation_token,
            contents: output.contents,
            common_prefixes: output.common_prefixes,
            ..Default::default()
        }))
    }

    async fn create_multipart_upload(
        &self,
        request: S3Request<CreateMultipartUploadInput>,
    ) -> Reply<CreateMultipartUploadOutput> {
        let header = header(request.input.content_type, request.input.metadata);
        let Upload(id) = self.on_disk(move |disk| Upload::begin(disk, &header)).await?;
        Ok(S3Response::new(CreateMultipartUploadOutput {
            bucket: Some(request.input.bucket),
            key: Some(request.input.key),
            upload_id: Some(id),
            ..Default::default()
        }))
    }

    async fn upload_part(&self, request: S3Request<UploadPartInput>) -> Reply<UploadPartOutput> {
        let (plan, input) = (Plan::of(&request), request.input);
        let upload = Upload(input.upload_id);
        let name = upload.name(input.part_number);
        let header = self.on_disk(move |disk| upload.header(disk)).await?;
        let pieces = receive(input.body).await?;
        let e_tag = self.write(plan, name, header, pieces, Conditions::default()).await?;
        Ok(S3Response::new(UploadPartOutput { e_tag, ..Default::default() }))
    }

    async fn complete_multipart_upload(
        &self,
        request: S3Request<CompleteMultipartUploadInput>,
    ) -> Reply<CompleteMultipartUploadOutput> {
        let (plan, input) = (Plan::of(&request), request.input);
        let name = format!("{}/{}", input.bucket, input.key);
        let parts = input.multipart_upload.and_then(|upload| upload.parts).unwrap_or_default();
        let upload = Upload(input.upload_id.clone());
        let (staged, e_tag) = self.on_disk(move |disk| upload.join(disk, &name, &parts)).await?;
        let conditions =
            Conditions { if_match: input.if_match, if_none_match: input.if_none_match };
        self.commit(plan, staged, conditions).await?;
        self.on_disk(move |disk| Upload(input.upload_id).discard(disk)).await?;
        Ok(S3Response::new(CompleteMultipartUploadOutput {
            bucket: Some(input.bucket),
            key: Some(input.key),
            e_tag: Some(ETag::Strong(e_tag)),
            ..Default::default()
        }))
    }

    async fn abort_multipart_upload(
        &self,
        request: S3Request<AbortMultipartUploadInput>,
    ) -> Reply<AbortMultipartUploadOutput> {
        self.on_disk(move |disk| Upload(request.input.upload_id).discard(disk)).await?;
        Ok(S3Response::new(Default::default()))
    }

    async fn create_bucket(
        &self,
        request: S3Request<CreateBucketInput>,
    ) -> Reply<CreateBucketOutput> {
        self.on_disk(move |disk| Ok(disk.prepare(&disk.directory(&request.input.bucket))?)).await?;
        Ok(S3Response::new(Default::default()))
    }

    async fn head_bucket(&self, _: S3Request<HeadBucketInput>) -> Reply<HeadBucketOutput> {
        Ok(S3Response::new(Default::default()))
    }

    async fn get_bucket_location(
        &self,
        _: S3Request<GetBucketLocationInput>,
    ) -> Reply<GetBucketLocationOutput> {
        Ok(S3Response::new(Default::default()))
    }

    async fn list_buckets(&self, _: S3Request<ListBucketsInput>) -> Reply<ListBucketsOutput> {
        let mut names = self.on_disk(|disk| Ok(disk.buckets()?)).await?;
        names.retain(|name| name != UPLOADS);
        names.sort_unstable();
        let bucket = |name| Bucket {
            name: Some(name),
            creation_date: Some(Timestamp::default()),
            ..Default::default()
        };
        let buckets = Some(names.into_iter().map(bucket).collect());
        Ok(S3Response::new(ListBucketsOutput { buckets, ..Default::default() }))
    }
}
