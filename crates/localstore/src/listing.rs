//! LIST, as a walk of the directories in key order that enters only those which can matter.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io;

use anyhow::{Result, bail};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use s3s::dto::{CommonPrefix, ETag, ListObjectsV2Input, ListObjectsV2Output, Object};
use s3s::s3_error;

use crate::disk::{DIRECTORY_SUFFIX, Disk, OBJECT_SUFFIX, file_names};

const ENTRIES_MAX: i32 = 1000;

const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'.').remove(b'_');

pub(crate) fn list(disk: &Disk, input: ListObjectsV2Input) -> io::Result<ListObjectsV2Output> {
    let entries_max = page_size(&input);
    list_up_to(disk, input, entries_max)
}

/// Lists as a directory bucket does: in an order that means nothing, and whole directories only.
pub(crate) fn list_unordered(
    disk: &Disk,
    mut input: ListObjectsV2Input,
) -> Result<ListObjectsV2Output> {
    if input.start_after.is_some() {
        bail!(s3_error!(NotImplemented, "a directory bucket does not support start-after"));
    }
    if input.prefix.as_ref().is_some_and(|prefix| !prefix.is_empty() && !prefix.ends_with('/')) {
        bail!(s3_error!(InvalidRequest, "a prefix in a directory bucket must end in a slash"));
    }
    let rank = |object: &Object| {
        format!("{:016x}", BuildHasherDefault::<DefaultHasher>::new().hash_one(&object.key))
    };
    let (reached, entries_max) = (input.continuation_token.take(), page_size(&input));
    let all = list_up_to(disk, input, i32::MAX)?;
    let mut objects = all.contents.unwrap_or_default();
    objects.retain(|object| Some(rank(object)) > reached);
    objects.sort_by_cached_key(rank);
    let is_truncated = objects.len() > entries_max as usize;
    objects.truncate(entries_max as usize);
    // Directories all come on the first page.
    let groups = all.common_prefixes.filter(|_| reached.is_none()).unwrap_or_default();
    Ok(ListObjectsV2Output {
        max_keys: Some(entries_max),
        key_count: Some((objects.len() + groups.len()) as i32),
        is_truncated: Some(is_truncated),
        next_continuation_token: objects.last().filter(|_| is_truncated).map(rank),
        contents: Some(objects),
        common_prefixes: Some(groups),
        ..all
    })
}

fn page_size(input: &ListObjectsV2Input) -> i32 {
    input.max_keys.unwrap_or(ENTRIES_MAX).clamp(0, ENTRIES_MAX)
}

fn list_up_to(
    disk: &Disk,
    input: ListObjectsV2Input,
    entries_max: i32,
) -> io::Result<ListObjectsV2Output> {
    // XML cannot carry every key, so a client may ask for them percent-encoded.
    let is_encoded = input.encoding_type.is_some();
    let encode = |text: String| match is_encoded {
        true => utf8_percent_encode(&text, ESCAPED).to_string(),
        false => text,
    };
    let decode = |text: String| match is_encoded {
        true => percent_decode_str(&text).decode_utf8_lossy().into_owned(),
        false => text,
    };
    let query = Query {
        bucket: input.bucket,
        prefix: input.prefix.unwrap_or_default(),
        delimiter: input.delimiter.filter(|delimiter| !delimiter.is_empty()),
        entries_max,
    };
    let last = input.continuation_token.map(decode).or(input.start_after).unwrap_or_default();
    let mut page = Page { last, ..Page::default() };
    let start = query.prefix.rfind('/').map_or(0, |slash| slash + 1);
    query.walk(disk, &query.prefix[..start], &mut page)?;

    let key_count = Some(page.entries());
    let object = |object: Object| Object { key: object.key.map(encode), ..object };
    let group = |group| CommonPrefix { prefix: Some(encode(group)) };
    Ok(ListObjectsV2Output {
        name: Some(query.bucket),
        prefix: Some(encode(query.prefix)),
        delimiter: query.delimiter.map(encode),
        encoding_type: input.encoding_type,
        max_keys: Some(query.entries_max),
        key_count,
        is_truncated: Some(page.is_truncated),
        next_continuation_token: page.is_truncated.then(|| encode(page.last)),
        contents: Some(page.objects.into_iter().map(object).collect()),
        common_prefixes: Some(page.groups.into_iter().map(group).collect()),
        ..Default::default()
    })
}

struct Query {
    bucket: String,
    prefix: String,
    delimiter: Option<String>,
    entries_max: i32,
}

#[derive(Default)]
struct Page {
    objects: Vec<Object>,
    groups: Vec<String>,
    is_truncated: bool,
    /// The last key or group so far, after which the next page starts.
    last: String,
}

impl Page {
    fn entries(&self) -> i32 {
        (self.objects.len() + self.groups.len()) as i32
    }
}

impl Query {
    /// Adds the keys under `directory`, which is empty or ends in a slash.
    fn walk(&self, disk: &Disk, directory: &str, page: &mut Page) -> io::Result<()> {
        let name = format!("{}/{directory}", self.bucket);
        let mut children: Vec<_> = file_names(&disk.directory(&name[..name.len() - 1]))?
            .iter()
            .filter_map(|child| match child.strip_suffix(DIRECTORY_SUFFIX) {
                Some(child) => Some((format!("{directory}{child}/"), true)),
                None => Some((format!("{directory}{}", child.strip_suffix(OBJECT_SUFFIX)?), false)),
            })
            .filter(|(key, _)| key.starts_with(&self.prefix))
            .collect();
        children.sort_unstable();

        for (key, is_directory) in children {
            let group = self.group_of(&key);
            let is_passed = key <= page.last && !(is_directory && page.last.starts_with(&key));
            if is_passed || group == Some(&page.last) {
                continue;
            }
            if is_directory {
                self.walk(disk, &key, page)?;
            } else if page.entries() == self.entries_max {
                page.is_truncated = true;
            } else if let Some(group) = group {
                page.groups.push(group.to_owned());
                page.last = group.to_owned();
            } else if let Some(stored) = disk.get(&format!("{}/{key}", self.bucket))? {
                page.objects.push(Object {
                    key: Some(key.clone()),
                    size: Some(stored.size as i64),
                    e_tag: Some(ETag::Strong(stored.header.e_tag)),
                    last_modified: Some(stored.modified.into()),
                    ..Object::default()
                });
                page.last = key;
            }
            if page.is_truncated {
                break;
            }
        }
        Ok(())
    }

    /// The common prefix that stands for `key`, if the delimiter gives it one.
    fn group_of<'a>(&self, key: &'a str) -> Option<&'a str> {
        let delimiter = self.delimiter.as_deref()?;
        let found = key[self.prefix.len()..].find(delimiter)?;
        Some(&key[..self.prefix.len() + found + delimiter.len()])
    }
}
