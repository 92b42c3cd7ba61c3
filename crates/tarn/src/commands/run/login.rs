//! `--user`

use std::ffi::{CString, OsString};

use nix::unistd::{self, getgrouplist};
use tarn_gate::{Account, User};

/// A user, and the variables that a login sets for one.
#[derive(Clone)]
pub(super) struct Login {
    pub(super) account: Account,
    pub(super) variables: Vec<(&'static str, OsString)>,
}

impl Login {
    pub(super) fn parse(text: &str) -> Result<Self, Box<dyn std::error::Error + Send + Sync>> {
        if let Some((uid, gid)) = text.split_once(':') {
            let user = User { uid: uid.parse()?, gid: gid.parse()? };
            return Ok(Self {
                account: Account { user, groups: Vec::new() },
                variables: Vec::new(),
            });
        }
        let entry = match text.parse::<u32>() {
            Ok(uid) => unistd::User::from_uid(uid.into())?,
            Err(_) => unistd::User::from_name(text)?,
        };
        let unistd::User { name, uid, gid, dir, .. } =
            entry.ok_or("there is no such user; give one with no account as UID:GID")?;
        let groups = getgrouplist(&CString::new(name.as_str())?, gid)?;
        Ok(Self {
            account: Account { user: User { uid: uid.into(), gid: gid.into() }, groups },
            variables: vec![
                ("HOME", dir.into()),
                ("USER", (&name).into()),
                ("LOGNAME", name.into()),
            ],
        })
    }
}
