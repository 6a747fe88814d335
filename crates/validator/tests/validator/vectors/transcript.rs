//! The golden transcript: from the protocol's constants and a fixed graph to the headers.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde_json::json;
use tidewater_types::{Committee, Genesis, HeightRecord, Protocol, Versioned, protocol};

use super::history::{HISTORY, History, TODAYS_HISTORY};
use super::pin_to_version;

fn line(record: &Arc<HeightRecord>) -> String {
    let (header, batches) = (record.header(), record.batches.len());
    let (height, time, digest) = (header.height, header.timestamp, header.digest());
    format!("height {height} at {time} orders {batches} batches: {digest}")
}

#[test]
fn transcript_of_protocol_13() {
    let transcript = json!({"headers": History::play(13).heights().map(line).collect::<Vec<_>>()});
    pin_to_version("protocol-13/transcript", Versioned::Protocol, transcript);
}

#[test]
fn transcript_of_protocol_12() {
    let constants = [
        protocol::ceilings::CONSTANTS,
        protocol::early::CONSTANTS,
        protocol::holding::CONSTANTS,
        protocol::notes::CONSTANTS,
        protocol::spacing::CONSTANTS,
        protocol::suspending::CONSTANTS,
    ];
    let transcript = json!({
        "constants": BTreeMap::from_iter(constants.concat()),
        "headers": TODAYS_HISTORY.heights().map(line).collect::<Vec<_>>(),
    });
    pin_to_version("protocol-12/transcript", Versioned::Protocol, transcript);
}

#[test]
fn transcript_of_protocol_11() {
    let transcript = json!({
        "constants": BTreeMap::from_iter([protocol::slices::CONSTANTS, protocol::freeing::CONSTANTS, protocol::barring::CONSTANTS, protocol::waits::CONSTANTS].concat()),
        "headers": History::play(11).heights().map(line).collect::<Vec<_>>(),
    });
    pin_to_version("protocol-11/transcript", Versioned::Protocol, transcript);
}

#[test]
fn transcript() {
    let prompt_acks = [4, 6, 7, 31, 150].map(|size| {
        let with = |extra_acks_percent| Protocol { extra_acks_percent, ..Protocol::default() };
        let needed = [0, 10, 34].map(|extra| with(extra).prompt_acks(Committee::of(size)));
        format!("{needed:?} of {size}, with 0, 10 and 34 percent extra")
    });
    let transcript = json!({
        "prompt_acks": prompt_acks,
        "constants": BTreeMap::from_iter(protocol::CONSTANTS.iter().copied()),
        "genesis_defaults": {"open_quota": Genesis::default_open_quota(), "protocol": Protocol::default()},
        "headers": HISTORY.heights().map(line).collect::<Vec<_>>(),
    });
    pin_to_version("transcript", Versioned::Protocol, transcript);
}

/// Or a change to the rule for one of these would leave the transcript as it is.
#[test]
fn the_transcript_goes_through_every_rare_case() {
    let seen = &TODAYS_HISTORY.cases.seen;
    for case in [
        "direct commit",
        "direct skip",
        "indirect commit",
        "indirect skip",
        "deputy committed",
        "later twin ordered",
        "history cut at the collection round",
        "parcel ordered at once with just enough",
        "parcel ordered with the fewest",
        "parcel ordered at its last chance",
        "parcel lapsed one acknowledgement short",
        "parcel lapsed before its acknowledgements came",
        "parcel waited for room",
        "parcel lapsed while it waited for room",
        "parcel overtook an older one of another carrier",
        "twin parcels both had their acknowledgements",
        "the higher of twin parcels ordered",
        "anchor one certificate short",
        "primary replaced on a skip",
        "primary replaced on complaints",
        "primary replaced twice",
        "leader dropped without a strike",
        "Expired",
        "NonceUsed",
        "early batch waited",
        "early batch committed later",
    ] {
        assert!(seen.contains(case), "no {case} among {seen:?}");
    }
}
