//! Two venues settle a trade with one batch, once, though neither trusts the other.

use std::time::Duration;

use futures_util::FutureExt;
use tidewater_client::*;
use tidewater_types::api::{Answer, Lookup};
use tidewater_types::*;
use tokio::time::timeout;

use super::network::*;

const LONG: Duration = Duration::from_secs(600);
const ONCE: Consent = Consent { longest: LONG, ..Consent::DEFAULT };
const LENIENT: Consent = Consent { longest: Duration::from_secs(1200), renewal: true, ..ONCE };
/// The buyer's id for most trades, and the seller's.
const BUY: u64 = 0;
const SELL: u64 = 7;
const SELLER: [(VenueId, u64); 1] = [(VenueId(1), SELL)];

/// Opens the journal afresh, as after a crash.
async fn open(network: &Network, venue: u16) -> Venue {
    let journal = network.folder().join(format!("journal-{venue}"));
    Venue::open(network.client().await, VenueId(venue), venue_key(venue), &journal).unwrap()
}

/// Venue 0 takes `amount` from an account of venue 1.
fn trade(amount: i64) -> Vec<Instruction> {
    vec![pay(10, 0, amount).with_reference(Reference::new("T-4711").unwrap())]
}

async fn taken(venue: &Venue) -> u64 {
    BALANCE - venue.client().account(AccountId(10)).await.unwrap().value.unwrap().balance
}

async fn conclude(venue: &Venue, id: u64, drafts: &[Draft]) -> Answer {
    timeout(PATIENCE, venue.conclude(id, drafts)).await.unwrap().unwrap().answer
}

fn result(answer: Answer) -> BatchResult {
    let Answer::Committed(receipt) = answer else { panic!("it is {answer:?}") };
    receipt.result
}

/// Writes what venue 0 could if it were a cheat, naming an id of the seller's. Each draft proves the
/// chain's present time.
async fn forger(network: &Network) -> impl Fn(BatchTerms, i64, u64) -> Draft {
    let read = network.client().await.lookup(VenueId(0), Nonce(u64::MAX)).await.unwrap();
    let Lookup::Unused(read) = read else { panic!("nobody has used the last nonce") };
    move |terms, amount, id| {
        let part = Some(Part { cycle: Digest::default(), spare: 0, numbers: vec![id] });
        let (chain, key) = (&network.chain, venue_key(0));
        let batch = Batch::of_cycle(chain, &key, terms, part, &[VenueId(1)], &trade(amount));
        Draft::dated(batch.unwrap(), read.clone())
    }
}

fn lose_journal(network: &Network, venue: u16) {
    std::fs::remove_file(network.folder().join(format!("journal-{venue}"))).unwrap();
}

#[tokio::test]
async fn either_signer_sends_it_and_both_get_the_one_receipt_across_crashes() {
    let network = Network::start().await;
    for (id, seller_sends) in [(1, true), (2, false)] {
        let named = [(VenueId(1), id)];
        let draft = open(&network, 0).await.draft(id, trade(7), &named, LONG).await.unwrap();
        let draft = Draft::decode(&draft.encode()).unwrap();
        assert_eq!(draft.accounts(&network.chain).unwrap()[&AccountId(10)].venue, VenueId(1));
        let signed = open(&network, 1).await.cosign(id, &draft, ONCE).await.unwrap();

        let (buyer, seller) = (open(&network, 0).await, open(&network, 1).await);
        assert_eq!(buyer.draft(id, trade(7), &named, LONG).await.unwrap().batch(), draft.batch());
        assert_eq!(seller.cosign(id, &draft, ONCE).await.unwrap(), signed);
        assert_eq!([buyer.unfinished().await, seller.unfinished().await], [[id], [id]]);
        let other = buyer.draft(id, trade(8), &named, LONG).await;
        assert_eq!(other.unwrap_err().code(), "id_in_use");
        let (bought, sold) = if seller_sends {
            tokio::join!(conclude(&buyer, id, &[]), conclude(&seller, id, &[]))
        } else {
            (conclude(&buyer, id, &[signed]).await, conclude(&seller, id, &[]).await)
        };
        assert_eq!(result(bought.clone()), result(sold));
        assert_eq!(buyer.resume(id).await.unwrap()[0].answer, bought);
        assert_eq!(buyer.withdraw(id).await.unwrap()[0].answer, bought, "it is too late");
        assert_eq!(taken(&seller).await, 7 * id);

        // With both journals lost, the id is enough, and so is the first draft.
        drop((buyer, seller));
        for venue in [0, 1] {
            lose_journal(&network, venue);
            let forgetful = open(&network, venue).await;
            assert_eq!(result(conclude(&forgetful, id, &[]).await), result(bought.clone()));
            drop(forgetful);
            lose_journal(&network, venue);
            let forgetful = open(&network, venue).await;
            let again = conclude(&forgetful, id, std::slice::from_ref(&draft)).await;
            assert_eq!(result(again), result(bought.clone()));
        }
        lose_journal(&network, 0);
        let buyer = open(&network, 0).await;
        assert_eq!(taken(&buyer).await, 7 * id);
        assert_eq!(buyer.draft(id, trade(8), &named, LONG).await.unwrap_err().code(), "id_reused");
        let again = buyer.draft(id, trade(7), &named, LONG).await.unwrap();
        assert_eq!(again.batch().digest(), draft.batch().digest());
    }
    let used = network.client().await.used_nonces(VenueId(1)).await.unwrap().value;
    assert!(used.runs().eq([Nonce(1 << 20)..=Nonce((3 << 20) - 1)]), "{used:?}");
}

#[tokio::test]
async fn a_drafter_cannot_take_one_unit_more_or_be_paid_twice() {
    let network = Network::start().await;
    let forged = forger(&network).await;
    let agreed = forged(network.terms(0), 100, SELL);
    let signed = open(&network, 1).await.cosign(SELL, &agreed, LENIENT).await.unwrap();
    let (seller, terms) = (open(&network, 1).await, *agreed.batch().terms());

    let later = BatchTerms { deadline: terms.deadline.map(|it| it + 1), ..terms };
    let elsewhere = BatchTerms { first_nonce: Nonce(1), ..terms };
    let for_ever = BatchTerms { deadline: Some(Timestamp(u64::MAX).into()), ..terms };
    let unsigned = agreed.batch().with_signature(VenueId(0), Signature::BLANK).unwrap();
    let nameless = Batch::draft(&network.chain, &venue_key(0), terms, &[VenueId(1)], &trade(100));
    // Each is named by its reason, since the last three would be refused as undated too.
    for (id, draft, reason) in [
        (SELL, forged(terms, 101, SELL), "BadDraft(AnotherBatch"),
        (SELL, forged(elsewhere, 100, SELL), "BadDraft(Renewal"),
        (SELL, forged(later, 100, SELL), "BadDraft(Renewal"),
        (SELL, forged(terms, 100, 8), "RefusedInUse"),
        (8, agreed.clone(), "BadDraft(OtherId"),
        (8, forged(for_ever, 1, 8), "BadDraft(TooLong"),
        (8, nameless.unwrap().into(), "BadDraft(OtherId"),
        (8, unsigned.into(), "BadDraft(BadBatch"),
        (8, network.sign(terms, &[pay(10, 0, 1)]).into(), "BadDraft(NotAsked"),
    ] {
        let consent = Consent { renewal: false, ..LENIENT };
        let refusal = format!("{:?}", seller.cosign(id, &draft, consent).await.unwrap_err());
        assert!(refusal.starts_with(reason), "{reason}: {refusal}");
    }
    let dearer = seller.cosign(SELL, &forged(terms, 101, SELL), LENIENT).await;
    assert!(matches!(dearer, Err(Error::BadDraft(DraftError::AnotherBatch))));
    let settle = seller.settle(SELL, Cycle::new(trade(100))).await;
    assert!(matches!(settle, Err(Error::IdInUse(_))));

    let cosignature = signed.batch().signatures().last().unwrap();
    let more = forged(terms, 101, SELL).batch().with_signature(VenueId(1), cosignature).unwrap();
    for refused in [&more, agreed.batch()] {
        let (status, body) = network.post_binary(&vec![refused.clone()].encode()).await;
        assert_eq!((status, &body["code"]), (422, &"bad_signature".into()));
    }

    // The seller signs a second draft on other nonces, and the drafter sends the first.
    let second = seller.cosign(SELL, &forged(elsewhere, 100, SELL), LENIENT).await.unwrap();
    for validator in 0..VALIDATORS {
        network.submit(validator, &[signed.batch().clone()], WAIT).await;
    }
    network.submit(0, &[second.batch().clone()], WAIT).await;
    let sold = result(conclude(&seller, SELL, &[]).await);
    assert_eq!((sold.batch, sold.outcomes), (agreed.batch().digest(), vec![Outcome::Ok].into()));
    assert_eq!(taken(&seller).await, 100);
    let settle = seller.settle(SELL, Cycle::new(trade(100))).await;
    assert!(matches!(settle, Err(Error::IdReused(_))));
}

#[tokio::test]
async fn a_signer_that_forgot_one_trade_is_not_told_that_another_was_paid_or_that_none_was() {
    let network = Network::start().await;
    let forged = forger(&network).await;
    let first = forged(network.terms(0), 100, SELL);
    let signed = open(&network, 1).await.cosign(SELL, &first, LENIENT).await.unwrap();
    lose_journal(&network, 1);
    let seller = open(&network, 1).await;
    seller.cosign(SELL, &forged(network.terms(1), 5, SELL), LENIENT).await.unwrap();
    network.submit(0, &[signed.batch().clone()], WAIT).await;

    assert_eq!(seller.conclude(SELL, &[]).await.unwrap_err().code(), "id_reused");
    assert_eq!(&seller.withdraw(SELL).await.unwrap()[0].batch, signed.batch());
    assert_eq!(seller.conclude(SELL, &[]).await.unwrap_err().code(), "id_reused");
    assert_eq!(taken(&seller).await, 100);
}

#[tokio::test]
async fn a_cosigner_gives_no_more_of_an_option_than_it_consents_to() {
    let network = Network::start().await;
    let (seller, forged, terms) =
        (open(&network, 1).await, forger(&network).await, network.terms(0));
    let life = forged(terms, 1, 1).life(&network.chain).unwrap().unwrap();
    let certified_ms = terms.expires_after().ms.0 - life.as_millis() as u64;
    let lasting = |ms| BatchTerms { deadline: Some(Timestamp(certified_ms + ms).into()), ..terms };
    let refusal = async |draft: Draft| match seller.cosign(1, &draft, Consent::DEFAULT).await {
        Err(Error::BadDraft(why)) => why,
        other => panic!("it is {other:?}"),
    };

    assert!(matches!(refusal(forged(lasting(20_001), 1, 1)).await, DraftError::TooLong { .. }));
    let (short, waiting) = (lasting(20_000), BatchTerms { after: Some(Nonce(9)), ..lasting(1) });
    assert!(matches!(
        refusal(forged(short, 1, 1).batch().clone().into()).await,
        DraftError::Undated
    ));
    assert!(matches!(refusal(forged(waiting, 1, 1)).await, DraftError::Waits(Nonce(9))));

    let read = seller.client().lookup(VenueId(0), Nonce(0)).await.unwrap();
    let Lookup::Unused(mut read) = read else { panic!("nothing has been sent") };
    std::sync::Arc::make_mut(&mut read.certified).header.timestamp = terms.expires_after().ms;
    let postdated = Draft::dated(forged(terms, 1, 1).batch().clone(), read);
    assert!(matches!(refusal(postdated).await, DraftError::FalseTime(_)));

    // With one setback more than the chain has had, it would live until the next.
    let deadline = Some(Time { setbacks: 1, ..short.expires_after() });
    let lasting = forged(BatchTerms { deadline, ..short }, 1, 1);
    assert!(matches!(lasting.life(&network.chain), Err(DraftError::OtherSetbacks)));
    assert!(matches!(refusal(lasting).await, DraftError::OtherSetbacks));

    seller.cosign(1, &forged(short, 1, 1), Consent::DEFAULT).await.unwrap();
    let with_after = Consent { after: true, ..Consent::DEFAULT };
    seller.cosign(2, &forged(waiting, 1, 2), with_after).await.unwrap();
}

#[tokio::test]
async fn an_expired_draft_is_signed_again_only_with_consent_and_is_paid_once() {
    let network = Network::start().await;
    let (buyer, seller) = (open(&network, 0).await, open(&network, 1).await);
    let first = buyer.draft(BUY, trade(7), &SELLER, Duration::ZERO).await.unwrap();
    seller.cosign(SELL, &first, ONCE).await.unwrap();
    assert!(matches!(conclude(&buyer, BUY, &[]).await, Answer::Expired(_)));
    let waited = seller.conclude_allowing_renewal(SELL, &[]).await.unwrap();
    assert!(matches!(waited.answer, Answer::Expired(_)));
    assert_eq!((buyer.unfinished().await, seller.unfinished().await), (vec![BUY], vec![SELL]));

    let lost = buyer.draft(BUY, trade(7), &SELLER, LONG).await.unwrap();
    let second = buyer.draft(BUY, trade(7), &SELLER, LONG).await.unwrap();
    assert_eq!((second.batch(), second.batch().nonces()), (lost.batch(), first.batch().nonces()));
    let unproved = seller.cosign(SELL, &second.batch().clone().into(), LENIENT).await;
    let undated = DraftError::Undated.to_string();
    assert!(matches!(unproved, Err(Error::RefusedInUse { why, .. }) if why.contains(&undated)));
    let unasked = seller.cosign(SELL, &second, ONCE).await;
    assert!(matches!(unasked, Err(Error::BadDraft(DraftError::Renewal))));
    let signed = seller.cosign(SELL, &second, LENIENT).await.unwrap();
    drop((buyer, seller));

    let (buyer, seller) = (open(&network, 0).await, open(&network, 1).await);
    assert_eq!(seller.unfinished().await, [SELL]);
    let (old, new) = ([first], [signed]);
    assert!(buyer.conclude(BUY, &[new[0].clone(), old[0].clone()]).await.is_err());
    let (waited, bought) = tokio::join!(conclude(&buyer, BUY, &old), conclude(&buyer, BUY, &new));
    assert_eq!(result(waited), result(bought.clone()), "an old draft's expiry is no answer");
    assert_eq!(result(bought), result(conclude(&seller, SELL, &[]).await));
    assert_eq!(taken(&seller).await, 7);
}

#[tokio::test]
async fn one_who_waits_on_a_draft_that_is_renewed_is_told_of_its_payment() {
    let network = Network::start().await;
    let (buyer, seller) = (open(&network, 0).await, open(&network, 1).await);
    let first = buyer.draft(BUY, trade(7), &SELLER, Duration::ZERO).await.unwrap();
    let mut waiting = Box::pin(buyer.conclude(BUY, &[]));
    // It has asked the journal for the first draft, and now sleeps until the second has committed.
    assert!((&mut waiting).now_or_never().is_none());
    let second = buyer.draft(BUY, trade(7), &SELLER, LONG).await.unwrap();
    assert_ne!(second.batch(), first.batch(), "a draft that has expired is not given out again");
    let signed = seller.cosign(SELL, &second, LENIENT).await.unwrap();
    let sold = conclude(&seller, SELL, &[signed]).await;
    assert_eq!(result(timeout(PATIENCE, waiting).await.unwrap().unwrap().answer), result(sold));
}

#[tokio::test]
async fn a_draft_that_either_signer_withdraws_never_commits_and_leaves_no_gap() {
    let network = Network::start().await;
    let (buyer, seller) = (open(&network, 0).await, open(&network, 1).await);
    for (id, leaves, stays) in [(0, &buyer, &seller), (1, &seller, &buyer)] {
        let (both, named) = ([trade(7), trade(8)].concat(), [(VenueId(1), id)]);
        let draft = buyer.draft(id, both.clone(), &named, LONG).await.unwrap();
        let signed = [seller.cosign(id, &draft, ONCE).await.unwrap()];
        assert!(leaves.withdraw(id).await.unwrap().is_empty());
        for signer in [stays, leaves] {
            assert!(matches!(conclude(signer, id, &signed).await, Answer::Superseded(_)));
        }
        assert_eq!(buyer.draft(id, both, &named, LONG).await.unwrap_err().code(), "superseded");
    }
    buyer.settle(2, Cycle::new(vec![pay(0, 1, 1)])).await.unwrap();
    for (venue, ids) in [(0, 3), (1, 2)] {
        let used = buyer.client().used_nonces(VenueId(venue)).await.unwrap().value;
        assert!(used.runs().eq([Nonce(0)..=Nonce((ids << 20) - 1)]), "{used:?}");
    }
    assert_eq!(taken(&seller).await, 0);
    assert_eq!([buyer.unfinished().await, seller.unfinished().await], [[0; 0]; 2]);
}

#[tokio::test]
async fn a_cosigner_that_is_told_never_after_an_expiry_has_made_it_so() {
    let network = Network::start().await;
    let (buyer, seller) = (open(&network, 0).await, open(&network, 1).await);
    let first = buyer.draft(BUY, trade(7), &SELLER, Duration::ZERO).await.unwrap();
    seller.cosign(SELL, &first, ONCE).await.unwrap();
    // Its standby signs a renewal that it knows nothing of.
    let renewal = buyer.draft(BUY, trade(7), &SELLER, LONG).await.unwrap();
    let path = network.folder().join("standby");
    let standby = Venue::open(seller.client().clone(), VenueId(1), venue_key(1), &path).unwrap();
    let signed = standby.cosign(SELL, &renewal, ONCE).await.unwrap();

    assert!(matches!(conclude(&seller, SELL, &[]).await, Answer::Superseded(_)));
    assert!(matches!(conclude(&buyer, BUY, &[signed]).await, Answer::Superseded(_)));
    assert!(matches!(conclude(&standby, SELL, &[]).await, Answer::Superseded(_)));
    assert_eq!(taken(&seller).await, 0);
}

#[tokio::test]
async fn a_journal_that_is_moved_or_has_its_mode_changed_holds_up_nothing_for_a_long_draft() {
    let network = Network::start().await;
    let a_day = Duration::from_secs(86_400);
    open(&network, 0).await.draft(BUY, trade(7), &SELLER, a_day).await.unwrap();
    let path = network.folder().join("moved");
    std::fs::rename(network.folder().join("journal-0"), &path).unwrap();
    std::fs::set_permissions(&path, std::os::unix::fs::PermissionsExt::from_mode(0o640)).unwrap();

    let buyer = Venue::open(network.client().await, VenueId(0), venue_key(0), &path).unwrap();
    let cycle = buyer.settle(1, Cycle::new(vec![pay(0, 1, 1)]));
    assert!(timeout(PATIENCE, cycle).await.unwrap().unwrap()[0].receipt().is_some());
    assert!(timeout(PATIENCE, buyer.withdraw(BUY)).await.unwrap().unwrap().is_empty());
}

#[tokio::test]
async fn a_mandate_is_granted_with_its_cap_or_not_at_all() {
    let network = Network::start().await;
    let (broker, bank) = (open(&network, 0).await, open(&network, 1).await);
    let meter = bank.grant_capped([1, 2], AccountId(10), VenueId(0), 100).await.unwrap();
    let debits = Cycle::new(vec![pay(10, 0, 101), pay(10, 0, 100), pay(10, 0, 1)]);
    let over = Outcome::Failed(Failure::OverLimit(AccountId(10)));
    let settled = broker.settle(1, debits).await.unwrap();
    assert_eq!(settled[0].receipt().unwrap().result.outcomes, [over.clone(), Outcome::Ok, over]);

    assert_eq!(bank.grant_capped([1, 2], AccountId(10), VenueId(0), 100).await.unwrap(), meter);
    let room = broker.client().account(meter).await.unwrap().value.unwrap().balance;
    assert_eq!((room, taken(&broker).await), (0, 100), "the same id gives no more room");

    let same = bank.grant_capped([3, 3], AccountId(11), VenueId(0), 100).await;
    assert_eq!(same.unwrap_err().code(), "bad_id");
    let opens = vec![Transaction::Open { asset: AssetId(0) }; 100];
    bank.settle(3, Cycle::new(opens)).await.unwrap();
    let refused = bank.grant_capped([4, 5], AccountId(11), VenueId(0), 100).await;
    assert_eq!(refused.unwrap_err().code(), "quota_exceeded");
    assert_eq!(bank.client().account(AccountId(11)).await.unwrap().value.unwrap().mandates, []);
}

/// As after a crash, when the first to answer are liars and a validator that lags.
#[tokio::test]
async fn a_draft_that_is_given_again_proves_its_own_date() {
    let network = Network::start().await;
    let old = network.client().await.lookup(VenueId(0), Nonce(0)).await.unwrap();
    let Lookup::Unused(old) = old else { panic!("nothing has been sent") };
    let (buyer, then) = (open(&network, 0).await, old.certified.header.timestamp);
    eventually(async || buyer.client().latest_header().await.unwrap().header.timestamp > then)
        .await;
    // It names no account, since a read of one would show a later height.
    let trade = || vec![Transaction::Noop {}.into()];
    let first = buyer.draft(BUY, trade(), &SELLER, LONG).await.unwrap();
    drop(buyer);

    let (buyer, stale) =
        (open(&network, 0).await, Manner::Stale(Some(old.encode().to_vec().leak())));
    (0..VALIDATORS).for_each(|id| network.set_manner(id, stale));
    let recover = async {
        eventually(async || buyer.client().verified_height() > old.certified.header.height).await;
        (0..VALIDATORS).for_each(|id| network.set_manner(id, Manner::Honest));
        std::future::pending().await
    };
    let again = tokio::select! {
        again = buyer.draft(BUY, trade(), &SELLER, LONG) => again,
        never = recover => never,
    };
    assert_eq!(again.as_ref().unwrap().batch(), first.batch());
    open(&network, 1).await.cosign(SELL, &again.unwrap(), LENIENT).await.unwrap();
}

#[tokio::test]
async fn no_clock_keeps_out_a_batch_whose_sender_has_every_key() {
    let network = Network::start().await;
    let sender = network.venue(0, Options { clock_lag: LONG, ..Options::default() }).await;
    sender.add_cosigner(VenueId(1), venue_key(1)).unwrap();
    let cycle = Cycle { cosigners: vec![VenueId(1)], ..Cycle::new(trade(5)) };
    let settled = timeout(PATIENCE, sender.settle(cycle).unwrap()).await.unwrap().unwrap();
    assert!(settled[0].receipt().is_some());
}

/// To a signer, a chain whose time is ahead looks the same.
#[tokio::test]
async fn a_signer_whose_clock_is_behind_the_chain_signs_only_if_it_trusts_the_chains_time() {
    let network = Network::start().await;
    let behind = async |venue, trust_chain_time| {
        let options = Options { clock_lag: 3 * LONG, trust_chain_time, ..Options::default() };
        let (client, journal) = (network.client_with(options).await, format!("behind-{venue}"));
        Venue::open(client, VenueId(venue), venue_key(venue), &network.folder().join(journal))
            .unwrap()
    };
    let is_refused = |signed: Result<Draft, Error>| {
        matches!(signed, Err(Error::BadDraft(DraftError::TooLongByOwnClock { .. })))
    };
    assert!(is_refused(behind(0, false).await.draft(BUY, trade(5), &SELLER, LONG).await));
    let draft = behind(0, true).await.draft(BUY, trade(5), &SELLER, LONG).await.unwrap();
    assert!(is_refused(behind(1, false).await.cosign(SELL, &draft, LENIENT).await));

    let seller = behind(1, true).await;
    assert_eq!(seller.stage(SELL).await, Stage::New, "a refusal signs nothing");
    seller.cosign(SELL, &draft, LENIENT).await.unwrap();
    result(conclude(&seller, SELL, &[]).await);
    assert_eq!(taken(&seller).await, 5);
}
