//! Two venues settle a trade with one batch, once, though neither trusts the other.

use std::time::Duration;

use futures_util::FutureExt;
use tidewater_client::*;
use tidewater_types::api::{Answer, Lookup};
use tidewater_types::*;
use tokio::time::timeout;

use crate::network::*;

const LONG: Duration = Duration::from_secs(600);
const ONCE: Consent = Consent { longest: LONG, ..Consent::DEFAULT };
const LENIENT: Consent = Consent { longest: Duration::from_secs(1200), renewal: true, ..ONCE };
const SELLER: [VenueId; 1] = [VenueId(1)];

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

async fn conclude(venue: &Venue, id: &str, drafts: &[Draft]) -> Answer {
    timeout(PATIENCE, venue.conclude(id, drafts)).await.unwrap().unwrap().answer
}

fn result(answer: Answer) -> BatchResult {
    let Answer::Committed(receipt) = answer else { panic!("it is {answer:?}") };
    receipt.result
}

/// Writes what venue 0 could if it kept to no journal. Each draft proves the chain's present time.
async fn forger(network: &Network) -> impl Fn(BatchTerms, i64) -> Draft {
    let read = network.client().await.lookup(VenueId(0), Nonce(u64::MAX)).await.unwrap();
    let Lookup::Unused(read) = read else { panic!("nobody has used the last nonce") };
    move |terms, amount| {
        let batch = Batch::draft(&network.chain, &venue_key(0), terms, &SELLER, &trade(amount));
        Draft::dated(batch.unwrap(), read.clone())
    }
}

#[tokio::test]
async fn either_signer_sends_it_and_both_get_the_one_receipt_across_crashes() {
    let network = Network::start().await;
    for (round, seller_sends) in [(1, true), (2, false)] {
        let id = format!("trade {round}");
        let draft = open(&network, 0).await.draft(&id, trade(7), &SELLER, LONG).await.unwrap();
        let draft = Draft::decode(&draft.encode()).unwrap();
        assert_eq!(
            draft.accounts(&network.chain.clone().into()).unwrap()[&AccountId(10)].venue,
            SELLER[0]
        );
        let signed = open(&network, 1).await.cosign(&id, &draft, ONCE).await.unwrap();

        let (buyer, seller) = (open(&network, 0).await, open(&network, 1).await);
        assert_eq!(buyer.draft(&id, trade(7), &SELLER, LONG).await.unwrap().batch(), draft.batch());
        assert_eq!(seller.cosign(&id, &draft, ONCE).await.unwrap(), signed);
        assert_eq!(
            [buyer.unfinished().await, seller.unfinished().await],
            [[id.clone()], [id.clone()]]
        );
        let (bought, sold) = if seller_sends {
            tokio::join!(conclude(&buyer, &id, &[]), conclude(&seller, &id, &[]))
        } else {
            (conclude(&buyer, &id, &[signed]).await, conclude(&seller, &id, &[]).await)
        };
        assert_eq!(result(bought.clone()), result(sold));
        assert_eq!(buyer.resume(&id).await.unwrap()[0].answer, bought);
        assert_eq!(buyer.withdraw(&id).await.unwrap().answer, bought, "it is too late");
        assert_eq!(taken(&seller).await, 7 * round);
    }
    let seller = open(&network, 1).await;
    let own = seller.settle("own", Cycle::new(vec![pay(11, 12, 1)])).await.unwrap();
    assert_eq!(
        own[0].batch.terms().first_nonce,
        Nonce(2),
        "a cosigner uses one nonce for each note"
    );
}

#[tokio::test]
async fn a_drafter_cannot_take_one_unit_more_or_be_paid_twice() {
    let network = Network::start().await;
    let forged = forger(&network).await;
    let agreed = forged(network.terms(0), 100);
    let signed = open(&network, 1).await.cosign("trade", &agreed, LENIENT).await.unwrap();
    let (seller, terms) = (open(&network, 1).await, *agreed.batch().terms());

    let later = BatchTerms { valid_until: terms.valid_until + 1, ..terms };
    let for_ever = BatchTerms { valid_until: Timestamp(u64::MAX), ..terms };
    let unsigned = agreed.batch().with_signature(VenueId(0), Signature::BLANK).unwrap();
    // Each is named by its reason, since the last two would be refused as undated too.
    for (id, draft, reason) in [
        ("trade", forged(terms, 101), "IdReused"),
        ("trade", forged(BatchTerms { first_nonce: Nonce(1), ..terms }, 100), "IdReused"),
        ("trade", forged(later, 100), "BadDraft(NotExpired"),
        ("another trade", agreed.clone(), "BadDraft(SignedBefore"),
        ("for ever", forged(for_ever, 1), "BadDraft(TooLong"),
        ("unsigned", unsigned.into(), "BadDraft(BadBatch"),
        ("not asked", network.sign(terms, &[pay(10, 0, 1)]).into(), "BadDraft(NotAsked"),
    ] {
        let refusal = format!("{:?}", seller.cosign(id, &draft, LENIENT).await.unwrap_err());
        assert!(refusal.starts_with(reason), "{id}: {refusal}");
    }
    let settle = seller.settle("trade", Cycle::new(trade(100))).await;
    assert!(matches!(settle, Err(Error::IdReused(_))));

    let cosignature = signed.batch().signatures().last().unwrap();
    let more = forged(terms, 101).batch().with_signature(SELLER[0], cosignature).unwrap();
    for refused in [&more, agreed.batch()] {
        let (status, body) = network.post_binary(&vec![refused.clone()].encode()).await;
        assert_eq!((status, &body["code"]), (422, &"bad_signature".into()));
    }
    for validator in 0..VALIDATORS {
        network.submit(validator, &[signed.batch().clone()], WAIT).await;
    }
    assert_eq!(result(conclude(&seller, "trade", &[]).await).outcomes, [Outcome::Ok]);
    assert_eq!(taken(&seller).await, 100);
}

#[tokio::test]
async fn a_cosigner_gives_no_more_of_an_option_than_it_consents_to() {
    let network = Network::start().await;
    let (seller, forged, terms) =
        (open(&network, 1).await, forger(&network).await, network.terms(0));
    let life = forged(terms, 1).life(&network.chain.clone().into()).unwrap().unwrap();
    let certified_ms = terms.valid_until.0 - life.as_millis() as u64;
    let lasting = |ms| BatchTerms { valid_until: Timestamp(certified_ms + ms), ..terms };
    let refusal = async |draft: Draft| match seller.cosign("a", &draft, Consent::DEFAULT).await {
        Err(Error::BadDraft(why)) => why,
        other => panic!("it is {other:?}"),
    };

    assert!(matches!(refusal(forged(lasting(20_001), 1)).await, DraftError::TooLong { .. }));
    let (short, waiting) = (lasting(20_000), BatchTerms { after: Some(Nonce(9)), ..lasting(1) });
    assert!(matches!(refusal(forged(short, 1).batch().clone().into()).await, DraftError::Undated));
    assert!(matches!(refusal(forged(waiting, 1)).await, DraftError::Waits(Nonce(9))));

    let read = seller.client().lookup(VenueId(0), Nonce(0)).await.unwrap();
    let Lookup::Unused(mut read) = read else { panic!("nothing has been sent") };
    std::sync::Arc::make_mut(&mut read.certified).header.timestamp = terms.valid_until;
    let postdated = Draft::dated(forged(terms, 1).batch().clone(), read);
    assert!(matches!(refusal(postdated).await, DraftError::FalseTime(_)));

    seller.cosign("a", &forged(short, 1), Consent::DEFAULT).await.unwrap();
    let with_after = Consent { after: true, ..Consent::DEFAULT };
    seller.cosign("b", &forged(waiting, 1), with_after).await.unwrap();
}

#[tokio::test]
async fn an_expired_draft_is_signed_again_only_with_the_proof_and_is_paid_once() {
    let network = Network::start().await;
    let (buyer, seller) = (open(&network, 0).await, open(&network, 1).await);
    let first = buyer.draft("trade", trade(7), &SELLER, Duration::ZERO).await.unwrap();
    seller.cosign("trade", &first, ONCE).await.unwrap();
    assert!(matches!(conclude(&buyer, "trade", &[]).await, Answer::Expired(_)));
    assert!(matches!(conclude(&seller, "trade", &[]).await, Answer::Expired(_)));
    assert_eq!((buyer.unfinished().await.len(), seller.unfinished().await.len()), (1, 0));

    let lost = buyer.draft("trade", trade(7), &SELLER, LONG).await.unwrap();
    let second = buyer.draft("trade", trade(7), &SELLER, LONG).await.unwrap();
    assert_eq!((second.batch(), second.batch().nonces()), (lost.batch(), first.batch().nonces()));
    let unproved = seller.cosign("trade", &second.batch().clone().into(), LENIENT).await;
    assert!(matches!(unproved, Err(Error::BadDraft(DraftError::NotExpired))));
    let unasked = seller.cosign("trade", &second, ONCE).await;
    assert!(matches!(unasked, Err(Error::BadDraft(DraftError::Renewal))));
    let signed = seller.cosign("trade", &second, LENIENT).await.unwrap();
    drop((buyer, seller));

    let (buyer, seller) = (open(&network, 0).await, open(&network, 1).await);
    assert_eq!(seller.unfinished().await, ["trade"]);
    assert!(buyer.conclude("trade", &[first]).await.is_err());
    let bought = conclude(&buyer, "trade", &[signed]).await;
    assert_eq!(result(bought), result(conclude(&seller, "trade", &[]).await));
    assert_eq!(taken(&seller).await, 7);
}

#[tokio::test]
async fn one_who_waits_on_a_draft_that_is_renewed_is_told_of_its_payment() {
    let network = Network::start().await;
    let (buyer, seller) = (open(&network, 0).await, open(&network, 1).await);
    let first = buyer.draft("trade", trade(7), &SELLER, Duration::ZERO).await.unwrap();
    let mut waiting = Box::pin(buyer.conclude("trade", &[]));
    // It has asked the journal for the first draft, and now sleeps until the second has committed.
    assert!((&mut waiting).now_or_never().is_none());
    let second = buyer.draft("trade", trade(7), &SELLER, LONG).await.unwrap();
    assert_ne!(second.batch(), first.batch(), "a draft that has expired is not given out again");
    let signed = seller.cosign("trade", &second, LENIENT).await.unwrap();
    let sold = conclude(&seller, "trade", &[signed]).await;
    assert_eq!(result(timeout(PATIENCE, waiting).await.unwrap().unwrap().answer), result(sold));
}

#[tokio::test]
async fn a_withdrawn_draft_never_commits_and_leaves_no_gap() {
    let network = Network::start().await;
    let (buyer, seller) = (open(&network, 0).await, open(&network, 1).await);
    let both = [trade(7), trade(8)].concat();
    let draft = buyer.draft("trade", both, &SELLER, LONG).await.unwrap();
    seller.cosign("trade", &draft, ONCE).await.unwrap();
    assert!(seller.withdraw("trade").await.is_err());
    assert!(matches!(buyer.withdraw("trade").await.unwrap().answer, Answer::Superseded(_)));
    assert!(matches!(conclude(&seller, "trade", &[]).await, Answer::Superseded(_)));

    buyer.settle("next", Cycle::new(vec![pay(0, 1, 1)])).await.unwrap();
    let used = buyer.client().used_nonces(VenueId(0)).await.unwrap().value;
    assert!(used.runs().eq([Nonce(0)..=Nonce(3)]), "the draft's two, its note, and the next");
    assert_eq!((taken(&seller).await, buyer.unfinished().await.len()), (0, 0));
}

#[tokio::test]
async fn a_mandate_is_granted_with_its_cap_or_not_at_all() {
    let network = Network::start().await;
    let (broker, bank) = (open(&network, 0).await, open(&network, 1).await);
    let meter = bank.grant_capped("line", AccountId(10), VenueId(0), 100).await.unwrap();
    let debits = Cycle::new(vec![pay(10, 0, 101), pay(10, 0, 100), pay(10, 0, 1)]);
    let over = Outcome::Failed(Failure::OverLimit(AccountId(10)));
    let settled = broker.settle("debits", debits).await.unwrap();
    assert_eq!(settled[0].receipt().unwrap().result.outcomes, [over.clone(), Outcome::Ok, over]);

    assert_eq!(bank.grant_capped("line", AccountId(10), VenueId(0), 100).await.unwrap(), meter);
    let room = broker.client().account(meter).await.unwrap().value.unwrap().balance;
    assert_eq!((room, taken(&broker).await), (0, 100), "the same id gives no more room");

    let opens = vec![Transaction::Open { asset: AssetId(0) }; 100];
    bank.settle("the quota", Cycle::new(opens)).await.unwrap();
    let refused = bank.grant_capped("another", AccountId(11), VenueId(0), 100).await;
    assert_eq!(refused.unwrap_err().code(), "quota_exceeded");
    assert_eq!(bank.client().account(AccountId(11)).await.unwrap().value.unwrap().mandates, []);
}
