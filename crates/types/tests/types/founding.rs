//! A genesis with a council, and the contributions and decrees of its members.

use std::collections::BTreeSet;

use tidewater_types::*;

use crate::fixture::{self, key};

fn named(number: u16, role: Role, name: &str) -> Contribution {
    let unsigned = Contribution::unsigned(key(number).public(), KeyUse::Real, role);
    Contribution { name: name.into(), ..unsigned }.signed_by(&key(number))
}

/// One validator, one venue, and a council of two out of three, each of which has signed.
fn founded() -> Genesis {
    let mut genesis = Genesis {
        council: Some(Council { threshold: 2, notice_s: 60, members: Vec::new() }),
        validators: Vec::new(),
        venues: Vec::new(),
        ..fixture::chain("founded", 1).genesis().clone()
    };
    let role = Role::Validator { address: "alder:1".into(), api: "https://alder:2".into() };
    genesis.admit(named(0, role, ""));
    genesis.admit(named(1, Role::Venue, "North"));
    for (number, name) in [(2, ""), (3, "Second"), (4, "")] {
        genesis.admit(named(number, Role::Councillor, name));
    }
    genesis
}

fn changed(change: impl FnOnce(&mut Genesis, &mut Council)) -> Genesis {
    let mut genesis = founded();
    let mut council = genesis.council.take().unwrap();
    change(&mut genesis, &mut council);
    Genesis { council: Some(council), ..genesis }
}

#[test]
fn the_chain_id_covers_the_council_and_the_names() {
    let variants = [
        founded(),
        changed(|_, council| council.threshold = 3),
        changed(|_, council| council.notice_s = 61),
        changed(|_, council| council.members.swap(0, 2)),
        changed(|genesis, _| genesis.names.venues.clear()),
        changed(|genesis, _| genesis.names.councillors.reverse()),
    ];
    let ids = BTreeSet::from(variants.clone().map(|genesis| Chain::new(genesis).unwrap().id().0));
    assert_eq!(ids.len(), variants.len());
}

#[test]
fn a_genesis_is_refused_unless_its_council_is_sound_and_each_member_signed_its_name() {
    assert_eq!(founded().check_members(), Ok(()));
    for (genesis, place) in [
        (changed(|genesis, _| genesis.protocol_version = 9), "council"),
        (changed(|_, council| council.threshold = 1), "council"),
        (changed(|_, council| council.threshold = 4), "council"),
        (changed(|_, council| council.notice_s = u64::MAX), "council.notice_s"),
        (changed(|_, council| council.members[2] = key(2).public()), "council.members.2"),
        (changed(|_, council| council.members[0] = key(9).public()), "council.members.0"),
        (changed(|genesis, _| genesis.names.venues[0] = "South".into()), "venues.0"),
        (changed(|genesis, _| genesis.names.venues[0] = "North ".into()), "names.venues.0"),
        (changed(|genesis, _| genesis.signatures.councillors.clear()), "signatures.councillors"),
    ] {
        let flaw = Chain::new(genesis.clone()).and_then(|_| genesis.check_members()).unwrap_err();
        assert_eq!(flaw.key, place, "{flaw}");
    }
}

#[test]
fn the_next_charter_frees_just_the_ids_that_the_new_key_signed_for() {
    let (first, venue) = (Charter::first(&founded()), VenueId(0));
    let offer = Contribution { free_from: Some(100), ..named(5, Role::Venue, "") };
    assert_eq!(offer.check().unwrap_err().key, "signature");
    let decree = Decree {
        chain: Digest::default(),
        serial: 1,
        hand_over: Digest::default(),
        deadline: Time::default(),
        orders: vec![Order::Rekey(venue)],
        contributions: vec![offer.signed_by(&key(5))],
        signatures: Vec::new(),
    };
    assert_eq!(Decree::decode(&decree.encode()).as_ref(), Ok(&decree));
    let next = first.after(&decree).unwrap();
    assert_eq!(next.venues, [Member { key: key(5).public(), name: "North".into() }]);
    let honoured = [(99, 0), (100, 0), (100, 1)].map(|(id, of)| next.honours(venue, id, Epoch(of)));
    assert_eq!(honoured, [true, false, true]);
    assert_eq!(Charter::decode(&next.encode()), Ok(next));
}

#[test]
fn parameters_by_name_give_back_the_protocol_and_unknown_ones_are_refused() {
    let protocol = Protocol::default();
    for (name, value) in protocol.parameters().0 {
        let set = Parameters([(name.clone(), value + 1)].into());
        assert_eq!(protocol.with(&set).unwrap().parameters().0[&name], value + 1);
    }
    for name in ["no_such_parameter", "checkpoint_heights"] {
        assert_eq!(protocol.with(&Parameters([(name.into(), 0)].into())).unwrap_err().key, name);
    }
}
