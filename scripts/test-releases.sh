#!/usr/bin/env bash
# Runs this build beside the last release of each level, and beside a likeness of the next one. It builds them, unless
# EARLIER_TARN, OUTDATED_TARN and LAST_TARN name the releases' programs. Real mounts need root, or sudo.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/isolate.sh
source scripts/releases.sh

# amend FILE SCRIPT: edits one of those sources with sed, and fails if that changes nothing.
amend() {
    sed -E --in-place=.before "$2" "$work/source/crates/$1"
    if cmp --silent "$work/source/crates/$1"{,.before}; then
        echo "crates/$1 has changed, so update this edit of it: $2" >&2
        exit 1
    fi
}

require_releases

# The next release has one more level, with a field in the head. At any level, it adds a field to each
# heartbeat, and sends one more kind of message.
git ls-files -z Cargo.toml Cargo.lock crates tools | tar --create --null --files-from - | unpack
amend format/src/level.rs 's/(const SPOKEN.*highest: )([A-Za-z_:]+)/\1Level(\2.0 + 1)/'
amend format/src/head.rs 's/^pub struct Head \{/& #[doc = "New."] #[n(60)] pub novelty: Option<u8>,/'
amend format/src/head.rs 's/revision: 0,/& novelty: None,/'
amend coordination/src/head.rs 's/next.revision \+= 1;/& next.novelty = (next.level == tarn_format::Levels::SPOKEN.highest).then_some(7);/'
amend coordination/src/message.rs 's/struct Heartbeat \{/& #[n(60)] pub(crate) novelty: Option<u8>,/'
amend coordination/src/mount/liveness.rs 's/^ +Heartbeat \{/& novelty: Some(7),/'
amend coordination/src/message.rs 's/enum ToSteward \{/& #[n(200)] Novelty(#[n(0)] u8),/'
amend coordination/src/mount/joining.rs 's/state.epoch = welcome.epoch;/& sender.send(\&ToSteward::Novelty(7));/'
amend coordination/src/steward/relay.rs 's/ToSteward::RaiseLevel/ToSteward::Novelty(it) => tracing::info!("the next release says {it}"), &/'
build next

cargo build --locked --release
for earlier in "$EARLIER_TARN" "$OUTDATED_TARN"; do
    isolate 20m env EARLIER_TARN="$earlier" \
        tests/reproducers/run target/release/tarn tests/reproducers/{upgrade,upgrade_forks,upgrade_beside}.py
done
isolate 20m env NEXT_TARN="$work/next" \
    tests/reproducers/run target/release/tarn tests/reproducers/{outdated_release,last_release,last_release_guest,last_release_merges,last_release_pid,next_release}.py
isolate 20m tests/reproducers/run target/release/tarn crash-with-a-backlog
