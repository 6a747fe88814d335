//! What a verifier believes before and after an offline hand-over.

use std::sync::Arc;

use proptest::prelude::*;
use tidewater_types::*;

use crate::fixture::*;

const QUORUM: [u16; 3] = [0, 1, 3];

/// One branch of a chain's headers.
#[derive(Clone, Default)]
struct Branch {
    headers: Vec<Header>,
    frontier: Frontier,
}

impl Branch {
    /// Adds `count` heights in the latest epoch. Branches with another `mark` differ.
    fn grow(mut self, chain: &Chain, count: usize, mark: u8) -> Self {
        let blank = *height(chain, &[], &[]).header();
        for _ in 0..count {
            let last = self.headers.last();
            let header = Header {
                height: Height(self.headers.len() as u64 + 1),
                previous: last.map_or(chain.id(), Header::digest),
                state: Digest([mark; 32]),
                extension: chain.latest().extension_after(last, &self.frontier),
                ..blank
            };
            assert!(chain.is_frontier_before(&header, &self.frontier));
            if header.extension.is_some() {
                self.frontier.push(header.digest());
            }
            self.headers.push(header);
        }
        self
    }

    fn at(&self, height: usize) -> Header {
        self.headers[height - 1]
    }
}

fn signed(chain: &Chain, plan: Plan, validators: &[u16], councillors: &[u8]) -> Arc<HandOver> {
    let validator = |&id: &u16| (ValidatorId(id), plan.sign(chain, &key(id)));
    let councillor = |&at: &u8| (at, plan.sign(chain, &key(100 + u16::from(at))));
    let validators = validators.iter().map(validator).collect();
    let councillors = councillors.iter().map(councillor).collect();
    Arc::new(HandOver { plan, validators, councillors })
}

fn hand_over(chain: &Chain, plan: Plan) {
    assert_eq!(chain.follow(signed(chain, plan, &QUORUM, &[])), Ok(true));
}

/// Verifies `header` with a certificate that was signed in `epoch`.
fn verify(chain: &Chain, header: Header, epoch: u64) -> Result<(), ProofError> {
    certify(&chain.in_epoch(Epoch(epoch)).unwrap(), header, &[1, 2]).verify(chain)
}

#[test]
fn a_migration_keeps_every_header_up_to_its_base_and_gives_up_the_rest() {
    let chain = chain_of_version(9, "migrated", 4);
    let kept = Branch::default().grow(&chain, 5, 0);
    let old = kept.clone().grow(&chain, 2, 0);
    let rival_base = Branch::default().grow(&chain, 5, 1).at(5);
    assert!(old.headers.iter().all(|&header| verify(&chain, header, 0).is_ok()));

    // A part of the program that took its copy earlier learns of the hand-over too.
    let elsewhere = chain.latest();
    hand_over(&chain, Plan::after(&chain, kept.at(5)));
    for header in &kept.headers {
        assert_eq!(verify(&elsewhere, *header, 0), Ok(()));
        assert_eq!(elsewhere.anchor_needed(header), None);
    }
    assert_eq!(verify(&elsewhere, rival_base, 0), Err(ProofError::Refutes(Epoch(1))));
    let uncertified = certify(&chain, rival_base, &[1]).verify(&chain);
    assert!(matches!(uncertified, Err(ProofError::GivenUp { .. })), "one liar has shown a fork");
    for header in [old.at(6), old.at(7)] {
        let given_up = ProofError::GivenUp { height: header.height, by: Epoch(1) };
        assert_eq!(verify(&elsewhere, header, 0), Err(given_up));
    }

    let new = kept.grow(&chain, 2, 0);
    assert_eq!((new.at(6).version(), new.at(6).epoch()), (13, Epoch(1)));
    assert_eq!([6, 7].map(|at| verify(&elsewhere, new.at(at), 1)), [Ok(()), Ok(())]);
    let unaware = chain_of_version(9, "migrated", 4);
    let certified = certify(&chain.latest(), new.at(6), &[1, 2]);
    assert_eq!(certified.verify(&unaware), Err(ProofError::UnknownEpoch(Epoch(1))));
}

#[test]
fn every_deadline_of_an_earlier_epoch_has_passed_after_a_hand_over() {
    let chain = chain_of_version(9, "deadlines", 4);
    let mut branch = Branch::default().grow(&chain, 1, 0);
    for height in 1..4 {
        let base = branch.at(height);
        hand_over(&chain, Plan::after(&chain, base));
        branch = branch.grow(&chain, 1, 0);
        let latest_deadline = Time { ms: Timestamp(u64::MAX), ..base.time() };
        assert!(branch.at(height + 1).time() > latest_deadline);
    }
}

#[test]
fn validators_signatures_hold_in_one_epoch_and_venues_signatures_in_all() {
    let chain = chain_of_version(9, "signatures", 4);
    let branch = Branch::default().grow(&chain, 1, 0);
    let batch = noops(&chain, terms(&chain, 0), 1);
    hand_over(&chain, Plan::after(&chain, branch.at(1)));
    let next = chain.latest();

    assert!(Batch::verify_all(&[batch], &next).is_ok());
    for kind in [Kind::Vertex, Kind::Parcel, Kind::Header] {
        let (signature, public) = (key(0).sign(kind, &chain, chain.id()), key(0).public());
        let holds =
            |chain: &Chain| Claim::new(kind, chain, chain.id(), &public, &signature).holds();
        assert!(holds(&chain) && !holds(&next), "{kind:?}");
    }
}

#[test]
fn a_new_epoch_cannot_rewrite_the_heights_up_to_its_base() {
    let chain = chain_of_version(9, "rewriting", 4);
    let (kept, other) =
        (Branch::default().grow(&chain, 3, 0), Branch::default().grow(&chain, 3, 1));
    hand_over(&chain, Plan::after(&chain, kept.at(3)));
    let next = kept.grow(&chain, 1, 0).at(4);
    let extension = next.extension.unwrap();
    for header in [
        Header { height: Height(3), ..next },
        Header { previous: other.at(3).digest(), ..next },
        Header { extension: Some(Extension { setbacks: 0, ..extension }), ..next },
        Header { extension: Some(Extension { version: 9, ..extension }), ..next },
    ] {
        assert_eq!(verify(&chain, header, 1), Err(ProofError::OutsideEpoch(Epoch(1))));
    }
    // Nor does protocol 9 take the new format, or the new epoch vouch for an old header.
    let extension = Some(Extension { epoch: Epoch(0), ..extension });
    let disguised = Header { extension, ..other.at(1) };
    assert_eq!(verify(&chain, disguised, 0), Err(ProofError::OutsideEpoch(Epoch(0))));
    let of_the_genesis = Header { height: Height(0), ..other.at(1) };
    assert_eq!(verify(&chain, of_the_genesis, 0), Err(ProofError::OutsideEpoch(Epoch(0))));
    let mut across = (*certify(&chain.latest(), next, &[1, 2])).clone();
    across.certificate.descendants.push(next);
    across.header = *chain.latest().base().unwrap();
    assert!(across.verify(&chain).is_err());
}

#[test]
fn only_a_quorum_can_hand_over_and_a_false_hand_over_changes_nothing() {
    let (chain, other) = (chain("quorum", 4), chain("another", 4));
    let branch = Branch::default().grow(&chain, 2, 0);
    let plan = Plan::after(&chain, branch.at(2));
    let changed = |change: fn(&mut Plan)| {
        let mut plan = plan.clone();
        change(&mut plan);
        signed(&chain, plan, &QUORUM, &[])
    };
    let mut moved_base = (*signed(&chain, plan.clone(), &QUORUM, &[])).clone();
    moved_base.plan.base = branch.at(1);
    for false_one in [
        signed(&chain, plan.clone(), &[0, 1], &[]),
        signed(&chain, plan.clone(), &[0, 1, 1], &[]),
        signed(&chain, plan.clone(), &[0, 1, 4], &[]),
        signed(&other, plan.clone(), &QUORUM, &[]),
        moved_base.into(),
        changed(|plan| plan.previous = Digest::default()),
        changed(|plan| plan.charter.epoch = Epoch(0)),
        changed(|plan| plan.charter.epoch = Epoch(2)),
        changed(|plan| plan.charter.validators[0].1.key = key(9).public()),
        changed(|plan| plan.charter.venues[0].key = key(9).public()),
        changed(|plan| plan.charter.threshold = 1),
        changed(|plan| _ = plan.charter.parameters.0.insert("height_weight".into(), 0)),
        changed(|plan| plan.charter.version = 9),
    ] {
        assert!(chain.follow(false_one.clone()).is_err(), "{false_one:?}");
        assert_eq!(chain.latest().epoch(), Epoch(0));
    }
    let true_one = signed(&chain, plan, &QUORUM, &[]);
    assert_eq!(HandOver::decode(&true_one.encode()).as_ref(), Ok(&*true_one));
    let json = serde_json::to_string(&true_one).unwrap();
    assert_eq!(chain.follow(serde_json::from_str(&json).unwrap()), Ok(true));
    assert_eq!(chain.follow(true_one), Ok(false));
}

#[test]
fn a_client_follows_a_hand_over_to_a_later_version_and_a_restart_keeps_that() {
    let chain = chain("later", 4);
    let branch = Branch::default().grow(&chain, 2, 0);
    let mut plan = Plan::after(&chain, branch.at(2));
    plan.charter.version = 99;
    plan.charter.parameters.0.insert("novelty".into(), 1);
    hand_over(&chain, plan);
    hand_over(&chain, Plan::after(&chain, branch.at(2)));
    assert_eq!((chain.latest().epoch(), chain.latest().version()), (Epoch(2), 99));
}

#[test]
fn a_council_that_a_hand_over_founds_must_sign_the_next() {
    let chain = chain_of_version(9, "council", 4);
    let branch = Branch::default().grow(&chain, 1, 0);
    let mut founding = Plan::after(&chain, branch.at(1));
    let councillor = |at| Member { key: key(at).public(), name: String::new() };
    founding.charter.councillors = (100..103).map(councillor).collect();
    founding.charter.threshold = 2;
    hand_over(&chain, founding);

    let plan = Plan::after(&chain, branch.at(1));
    let mut usurping = plan.clone();
    usurping.charter.councillors[0] = councillor(200);
    usurping.charter.councillors[1] = councillor(201);
    let mut by_usurpers = (*signed(&chain, usurping.clone(), &QUORUM, &[2])).clone();
    let no_council = Err(ProofError::BadHandOver("is not signed by enough of the council"));
    assert_eq!(chain.follow(by_usurpers.clone().into()), no_council);
    by_usurpers.councillors =
        [0, 1].map(|at| (at, usurping.sign(&chain, &key(200 + u16::from(at))))).into();
    assert_eq!(chain.follow(by_usurpers.into()), no_council);
    assert_eq!(chain.follow(signed(&chain, plan.clone(), &[0, 1, 2, 3], &[2])), no_council);
    let no_quorum = Err(ProofError::BadHandOver("is not signed by a quorum of the validators"));
    assert_eq!(chain.follow(signed(&chain, plan.clone(), &[0, 1], &[0, 1, 2])), no_quorum);

    let apart = chain.afresh();
    apart.follow_all(&chain.hand_overs()).unwrap();
    assert_eq!(apart.follow(signed(&chain, usurping, &QUORUM, &[0, 2])), Ok(true));
    assert_eq!(chain.follow(signed(&chain, plan, &QUORUM, &[0, 2])), Ok(true));
}

#[test]
fn a_hand_over_goes_back_only_by_giving_up_and_never_to_a_height_that_was_given_up() {
    let chain = chain("back", 4);
    let branch = Branch::default().grow(&chain, 6, 0);
    let plan = |at, gives_up| Plan { gives_up, ..Plan::after(&chain, branch.at(at)) };
    let is_refused = |plan| chain.follow(signed(&chain, plan, &QUORUM, &[])).is_err();
    hand_over(&chain, plan(5, false));
    assert!(is_refused(plan(2, false)) && is_refused(plan(6, true)));

    hand_over(&chain, plan(2, true));
    assert!(is_refused(plan(3, true)) && is_refused(plan(5, true)));
    for height in 3..=6 {
        let given_up = ProofError::GivenUp { height: branch.at(height).height, by: Epoch(2) };
        assert_eq!(chain.place(&branch.at(height)).err(), Some(given_up));
    }
    assert_eq!(chain.anchor_needed(&branch.at(1)), Some(branch.at(2)));
    assert_eq!([2, 3, 6].map(|at| chain.epoch_at(Height(at)).0), [0, 2, 2]);
}

#[test]
fn only_a_council_changes_the_venues_and_only_a_new_key_under_protocol_11_frees_ids() {
    let chain = chain_of_version(9, "venues", 4);
    let base = Branch::default().grow(&chain, 1, 0).at(1);
    let member = |number| Member { key: key(number).public(), name: String::new() };
    let follow = |councillors: &[u8], change: &dyn Fn(&mut Charter)| {
        let mut plan = Plan::after(&chain, base);
        plan.charter.version = 11;
        change(&mut plan.charter);
        let councillors =
            councillors.iter().map(|&at| (at, plan.sign(&chain, &key(600)))).collect();
        let by_validators = Arc::unwrap_or_clone(signed(&chain, plan, &QUORUM, &[]));
        chain.follow(HandOver { councillors, ..by_validators }.into())
    };
    let refuses = |councillors: &[u8], change: &dyn Fn(&mut Charter), words: &str| {
        let refusal = follow(councillors, change).unwrap_err().to_string();
        assert!(refusal.contains(words), "{refusal}");
    };
    let found = |it: &mut Charter| (it.threshold, it.councillors) = (1, vec![member(600)]);
    let admit = |it: &mut Charter| it.venues.push(member(700));
    let rekey = |it: &mut Charter| it.venues[0] = member(701);
    let venue = VenueId(0);
    let free = |it: &mut Charter| it.series.push(Series { venue, epoch: it.epoch, from: 2 });

    refuses(&[], &|it| _ = (found(it), admit(it)), "needs a council");
    follow(&[], &found).unwrap();
    refuses(&[], &rekey, "enough of the council");
    refuses(&[0], &free, "keeps its key");
    refuses(&[0], &|it| it.venues[0] = member(600), "the same key");
    refuses(&[0], &|it| it.venues[0].name = "Other".into(), "renames");
    refuses(&[0], &|it| _ = (rekey(it), it.venues[0].name = "x".repeat(65)), "a name");
    refuses(&[0], &|it| it.auditors = (1000..1300).map(member).collect(), "too many auditors");
    refuses(&[0], &|it| (it.threshold, it.councillors) = (2, vec![member(600); 3]), "same key");
    refuses(&[0], &|it| _ = it.parameters.0.pop_first(), "drops a parameter");
    refuses(&[0], &|it| _ = it.parameters.0.insert(NOTICE_S.into(), u64::MAX), "notice");
    refuses(&[0], &|it| _ = (rekey(it), free(it), it.series[0].from = 1 << 44), "no valid id");
    refuses(&[0], &|it| _ = (rekey(it), free(it), it.version = 12), "protocol 12 never");
    refuses(&[0], &|it| _ = it.venues.pop(), "too few");
    refuses(&[0], &|it| it.removed = it.removed.with(VenueId(900), true), "unknown venue");
    refuses(&[0], &|it| it.removed = (0..it.venues.len() as u16).map(VenueId).collect(), "every");

    follow(&[0], &|it| _ = (admit(it), it.removed = it.removed.with(venue, true))).unwrap();
    let restore = |it: &mut Charter| it.removed = Default::default();
    refuses(&[0], &restore, "restores a key");
    follow(&[0], &|it| _ = (restore(it), rekey(it), free(it))).unwrap();
    assert_eq!(chain.latest().charter().venue_of(&key(701).public()), Some(venue));
    refuses(&[0], &|it| it.series.clear(), "forgets ids");
}

#[test]
fn two_hand_overs_from_one_epoch_are_a_fork() {
    let chain = chain("rivals", 4);
    let branch = Branch::default().grow(&chain, 2, 0);
    let rival = Plan::after(&chain, branch.at(1));
    hand_over(&chain, Plan::after(&chain, branch.at(2)));
    let unsigned = chain.follow(signed(&chain, rival.clone(), &[0], &[]));
    assert!(matches!(unsigned, Err(ProofError::BadHandOver(_))));
    let truly_signed = signed(&chain, rival, &QUORUM, &[]);
    assert_eq!(chain.follow(truly_signed), Err(ProofError::RivalHandOver(Epoch(1))));
    assert_eq!(chain.latest().base(), Some(&branch.at(2)));
}

#[test]
fn a_real_chain_can_be_handed_over_to_protocol_10_but_not_to_a_preview() {
    let test = chain_of_version(9, "real", 1);
    let (validators, venues) = Default::default();
    let mut genesis = Genesis { test: false, validators, venues, ..test.genesis().clone() };
    let role = Role::Validator { address: "alder:1".into(), api: "https://alder:2".into() };
    genesis.admit(Contribution::sign(&key(0), KeyUse::Real, role));
    genesis.admit(Contribution::sign(&key(1), KeyUse::Real, Role::Venue));
    let chain = Chain::new(genesis).unwrap();
    let plan = Plan::after(&chain, Branch::default().grow(&chain, 1, 0).at(1));
    let previewing = Plan { preview: vec!["core".to_owned()].try_into().unwrap(), ..plan.clone() };
    let refusal = chain.follow(signed(&chain, previewing, &[0], &[])).unwrap_err().to_string();
    assert!(refusal.contains("only a test chain"), "{refusal}");
    assert_eq!(chain.follow(signed(&chain, plan, &[0], &[])), Ok(true));
    assert_eq!([chain.version(), chain.latest().version()], [9, 13]);
}

#[test]
fn after_a_fork_only_the_ancestors_of_the_base_can_be_anchored() {
    for version in [9, 10, 11, 12, 13] {
        let chain = chain_of_version(version, "forked", 4);
        let trunk = Branch::default().grow(&chain, 2, 0);
        let (kept, lost) = (trunk.clone().grow(&chain, 4, 0), trunk.grow(&chain, 2, 1));
        let base = kept.at(6);
        hand_over(&chain, Plan { gives_up: true, ..Plan::after(&chain, base) });

        let tree = MerkleTree::new(kept.headers[..5].iter().map(Header::digest).collect());
        let anchors = |height: usize| {
            let between = AncestryProof::Between(kept.headers[height..5].into());
            let path = (version > 9).then(|| AncestryProof::Path(tree.path(height - 1)));
            path.into_iter().chain([between])
        };
        assert_eq!(chain.anchor_needed(&base), None);
        for height in 1..=5 {
            assert_eq!(chain.anchor_needed(&kept.at(height)), Some(base));
            assert!(anchors(height).all(|anchor| anchor.joins(&kept.at(height), &base)));
        }
        for height in 3..=4 {
            assert_eq!(chain.anchor_needed(&lost.at(height)), Some(base));
            let its_own = AncestryProof::Between(lost.headers[height..].into());
            let mut attempts = anchors(height).chain([its_own]);
            assert!(!attempts.any(|anchor| anchor.joins(&lost.at(height), &base)));
        }
    }
}

#[test]
fn a_frontier_that_has_only_the_right_root_is_refused() {
    let chain = chain_of_version(9, "frontier", 4);
    let first = Branch::default().grow(&chain, 1, 0);
    hand_over(&chain, Plan::after(&chain, first.at(1)));
    let before = first.grow(&chain, 3, 0);
    let (header, root) = (before.clone().grow(&chain, 1, 0).at(5), before.frontier.root());
    assert!(chain.is_frontier_before(&header, &before.frontier));
    for leaves in 1..5u64 {
        let folded = Frontier::decode(&(leaves, vec![root]).encode()).unwrap();
        assert!(folded.root() == root && !chain.is_frontier_before(&header, &folded));
    }
}

proptest! {
    #[test]
    fn a_frontier_has_the_root_of_the_whole_tree(count in 0..300u16) {
        let leaves = Vec::from_iter((0..count).map(|at| Domain::new("leaf").hash_value(&at)));
        let mut frontier = Frontier::default();
        leaves.iter().for_each(|&leaf| frontier.push(leaf));
        prop_assert_eq!(frontier.root(), MerkleTree::new(leaves).root());
    }
}

/// Carries out a decree at `base`, while the chain runs. Validator `n` has `key(n)`.
fn change(chain: &Chain, base: Header, orders: Vec<Order>, joining: Contribution) {
    let ending = chain.latest();
    let mut decree = Decree {
        chain: chain.id(),
        serial: ending.epoch().0 + 1,
        hand_over: ending.epoch_id(),
        deadline: base.time(),
        orders,
        contributions: vec![joining],
        signatures: Vec::new(),
    };
    let hand_over = |decree: Decree| {
        let online = Online { decree: decree.into(), leader: ValidatorId(0) };
        let plan = Plan::online(&ending, base, online).unwrap();
        let numbers = ending.charter().validators.iter().map(|(number, _)| number.0);
        let signatures = numbers.map(|number| plan.sign(chain, &key(number)));
        let validators = ending.committee().members().zip(signatures).collect();
        Arc::new(HandOver { plan, validators, councillors: Vec::new() })
    };
    assert!(chain.follow(hand_over(decree.clone())).is_err(), "no councillor has signed");
    decree.sign(0, &key(100));
    assert_eq!(chain.follow(hand_over(decree)), Ok(true));
}

/// The first change only re-keys a venue, so epoch 0's keys retire in later epochs.
#[test]
fn a_header_of_epoch_0_outlives_every_key_and_retired_keys_anchor_nothing() {
    let council = Some(Council { threshold: 1, notice_s: 0, members: vec![key(100).public()] });
    let (venues, genesis) = (vec![venue_key().public()], chain("retiring", 4).genesis().clone());
    let chain = Chain::new(Genesis { council, venues, accounts: Vec::new(), ..genesis }).unwrap();
    let trunk = Branch::default().grow(&chain, 2, 0);
    let (mut real, forged) = (trunk.clone().grow(&chain, 4, 0), trunk.grow(&chain, 5, 1));

    let new_key = Contribution::unsigned(key(200).public(), KeyUse::Test, Role::Venue);
    let new_key = Contribution { free_from: Some(9), ..new_key }.signed_by(&key(200));
    change(&chain, real.at(6), vec![Order::Rekey(VenueId(0))], new_key);
    assert_eq!(verify(&chain, real.at(3), 0), Ok(()));
    let stays_paid = |id| chain.check_series(&real.at(3), VenueId(0), *Nonce::all_of(id).start());
    assert_eq!([8, 9].map(|id| stays_paid(id).is_ok()), [true, false]);

    for leaver in 0..4 {
        real = real.grow(&chain, 2, 0);
        let (address, api) = (format!("v{leaver}:1"), format!("http://v{leaver}:2"));
        let role = Role::Validator { address, api };
        let joining = Contribution::sign(&key(leaver + 4), KeyUse::Test, role);
        let orders = vec![Order::Unseat(ValidatorId(leaver)), Order::Seat(ValidatorId(leaver + 4))];
        change(&chain, real.at(real.headers.len()), orders, joining);
    }

    assert_eq!(verify(&chain, forged.at(3), 0), Err(ProofError::Unanchored(Epoch(0))));
    assert!(matches!(verify(&chain, forged.at(7), 0), Err(ProofError::GivenUp { .. })));
    assert_eq!(certify(&chain, real.at(3), &[1, 2]).verify_unanchored(&chain), Ok(()));
    let base = chain.anchor_needed(&real.at(3)).unwrap();
    let tree = MerkleTree::new(real.headers[..5].iter().map(Header::digest).collect());
    let path = AncestryProof::Path(tree.path(2));
    assert!(path.joins(&real.at(3), &base) && !path.joins(&forged.at(3), &base));
}

#[test]
fn validators_can_hand_over_only_to_what_the_council_decreed() {
    let council = Some(Council { threshold: 1, notice_s: 0, members: vec![key(100).public()] });
    let chain = Chain::new(Genesis { council, ..chain("decreed", 7).genesis().clone() }).unwrap();
    let base = Branch::default().grow(&chain, 3, 0).at(3);
    let plan = |hand_over, leavers: &[u16], councillor| {
        let orders = leavers.iter().map(|&id| Order::Unseat(ValidatorId(id))).collect();
        let (deadline, (contributions, signatures)) = (base.time(), Default::default());
        let mut decree = Decree {
            chain: chain.id(),
            serial: 1,
            hand_over,
            deadline,
            orders,
            contributions,
            signatures,
        };
        decree.sign(0, &key(councillor));
        Plan::online(&chain, base, Online { decree: decree.into(), leader: ValidatorId(0) })
            .unwrap()
    };
    let (decreed, quorum) = (plan(chain.id(), &[6], 100), [0, 1, 2, 3, 6]);
    let forgeries = [
        plan(chain.id(), &[6], 101),
        plan(Digest([1; 32]), &[6], 100),
        Plan { charter: plan(chain.id(), &[5], 100).charter, ..decreed.clone() },
        Plan { gives_up: true, ..decreed.clone() },
        Plan { online: None, ..decreed.clone() },
    ];
    for forged in forgeries {
        assert!(chain.follow(signed(&chain, forged.clone(), &quorum, &[])).is_err(), "{forged:?}");
    }
    assert!(chain.follow(signed(&chain, decreed.clone(), &quorum[1..], &[])).is_err());
    assert_eq!(chain.follow(signed(&chain, decreed, &quorum, &[])), Ok(true));
}

#[test]
fn a_hand_over_needs_an_honest_signer_who_stays() {
    let council = Some(Council { threshold: 1, notice_s: 0, members: vec![key(100).public()] });
    let chain = Chain::new(Genesis { council, ..chain("shrunk", 10).genesis().clone() }).unwrap();
    let base = Branch::default().grow(&chain, 3, 0).at(3);
    let orders = (0..6).map(|id| Order::Unseat(ValidatorId(id))).collect();
    let (deadline, (contributions, signatures)) = (base.time(), Default::default());
    let mut decree = Decree {
        chain: chain.id(),
        serial: 1,
        hand_over: chain.id(),
        deadline,
        orders,
        contributions,
        signatures,
    };
    decree.sign(0, &key(100));
    let plan = Plan::online(&chain, base, Online { decree: decree.into(), leader: ValidatorId(0) })
        .unwrap();
    assert!(chain.follow(signed(&chain, plan.clone(), &[0, 1, 2, 3, 4, 5, 6], &[])).is_err());
    assert_eq!(chain.follow(signed(&chain, plan, &[1, 2, 3, 4, 5, 6, 7], &[])), Ok(true));
}

#[test]
fn a_hand_over_may_have_begun_protocol_10_and_none_lowers_the_version() {
    for (founded, is_followed) in [(9, true), (10, true), (11, false)] {
        let chain = chain_of_version(founded, "versions", 4);
        let mut plan = Plan::after(&chain, Branch::default().grow(&chain, 1, 0).at(1));
        plan.charter.version = 10;
        assert_eq!(chain.follow(signed(&chain, plan, &QUORUM, &[])).is_ok(), is_followed);
    }
}

#[test]
fn the_next_epochs_signatures_count_only_on_the_heights_that_its_hand_over_names() {
    for rebuilt in [0, 2] {
        let chain = chain("closing", 4);
        let branch = Branch::default().grow(&chain, 6, 0);
        let plan = Plan { rebuilt, ..Plan::after(&chain, branch.at(5)) };
        hand_over(&chain, plan.clone());
        for height in 1..=6 {
            let header = branch.at(height);
            let sign = |id| (ValidatorId(id), plan.sign_header(header.digest(), &key(id)));
            let descendants = (2..=height).map(|at| branch.at(at)).collect();
            let certificate = Certificate { descendants, signatures: [1, 2].map(sign).into() };
            let first = CertifiedHeader { header: branch.at(1), certificate };
            let is_named = rebuilt == 2 && [4, 5].contains(&height);
            assert_eq!(first.verify(&chain).is_ok(), is_named, "{height}, of {rebuilt}");
        }
    }
}

#[test]
#[allow(unsafe_code, reason = "the standard library cannot fork")]
fn a_child_that_was_forked_beside_busy_readers_follows_a_hand_over() {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    let chain = chain("forks", 4);
    let plan = Plan::after(&chain, Branch::default().grow(&chain, 2, 0).at(2));
    let (hand_over, is_over) = (signed(&chain, plan, &QUORUM, &[]), AtomicBool::new(false));
    // Whatever is set up on first use must not be half done at a fork.
    assert_eq!(chain.afresh().follow(hand_over.clone()), Ok(true));
    let follows_in_a_child = |_| {
        // SAFETY: the child touches only the chain and the allocator, and never returns.
        unsafe {
            let (child, mut status) = (libc::fork(), 0);
            if child == 0 {
                libc::alarm(120);
                libc::_exit((chain.follow(hand_over.clone()) != Ok(true)).into());
            }
            libc::waitpid(child, &mut status, 0) == child && status == 0
        }
    };
    let all_follow = std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(Relaxed) {
                std::hint::black_box(chain.hand_overs());
            }
        });
        let all_follow = (0..40).all(follows_in_a_child);
        is_over.store(true, Relaxed);
        all_follow
    });
    assert!(all_follow);
}
