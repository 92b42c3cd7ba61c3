//! Access control lists, which a volume does not have. Losing one may cost access, and never grants it.

/// The attribute that holds a file's POSIX list.
pub(crate) const ATTRIBUTE: &[u8] = b"system.posix_acl_access";

const VERSION: [u8; 4] = 2u32.to_le_bytes();
const NAMED_USER: u16 = 0x02;
const OWNING_GROUP: u16 = 0x04;
const NAMED_GROUP: u16 = 0x08;

/// Whether an attribute is of the kind that holds such lists, which a mount refuses.
pub(crate) fn is_unsupported(name: &[u8]) -> bool {
    name.starts_with(b"system.")
}

/// The widest mode that lets nobody do what `mode` and `list` together refused them.
///
/// The group's bits of a file that has a list are the list's mask, and not what the group may do.
/// And a user or a group that the list names may have been given less than everybody else.
pub(crate) fn mode_without(list: &[u8], mode: u16) -> u16 {
    let Some((entries, [])) = list.strip_prefix(&VERSION).map(<[u8]>::as_chunks::<8>) else {
        return mode & !0o077;
    };
    let mask = mode >> 3 & 0o7;
    let (mut group, mut others) = (mask, mode & 0o7);
    for entry in entries {
        let allowed = u16::from(entry[2]) & mask;
        match u16::from_le_bytes([entry[0], entry[1]]) {
            NAMED_USER => (group, others) = (group & allowed, others & allowed),
            OWNING_GROUP => group &= allowed,
            NAMED_GROUP => others &= allowed,
            _ => {}
        }
    }
    mode & !0o077 | group << 3 | others
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list(entries: &[(u16, u8)]) -> Vec<u8> {
        let entries = entries.iter().flat_map(|&(tag, bits)| [tag as u8, 0, bits, 0, 0, 0, 0, 0]);
        VERSION.into_iter().chain(entries).collect()
    }

    #[test]
    fn nobody_gains_by_the_loss_of_a_list() {
        assert_eq!(mode_without(&list(&[(NAMED_USER, 6), (OWNING_GROUP, 0)]), 0o2660), 0o2600);
        assert_eq!(mode_without(&list(&[(NAMED_USER, 7), (OWNING_GROUP, 5)]), 0o775), 0o755);
        assert_eq!(mode_without(&list(&[(NAMED_USER, 0), (OWNING_GROUP, 4)]), 0o644), 0o600);
        assert_eq!(mode_without(&list(&[(OWNING_GROUP, 4), (NAMED_GROUP, 0)]), 0o644), 0o640);
        assert_eq!(mode_without(b"of a later kind", 0o666), 0o600);
    }
}
