//! The library, among validators that hide, invent or contradict a hand-over.

use std::time::Duration;

use serde_json::json;
use tidewater_client::{Client, Cycle, Draft, Error, LogStart, Options, Venue};
use tidewater_types::api::Answer;
use tidewater_types::{
    AccountId, AssetId, Epoch, Header, Height, HeightRecord, Nonce, ProofError, Transaction,
    VenueId, Wire,
};

use super::stage::{REOPENED_AT, Role, Stage, payment};
use super::{in_time, settle_or_repeat};

async fn settle(venue: &Venue, id: u64) -> Result<Header, Error> {
    let settled = settle_or_repeat(venue, id, Cycle::new(vec![payment()])).await?;
    Ok(settled[0].receipt().unwrap().certified.header)
}

async fn look_up(client: &Client, id: u64) -> Result<Header, Error> {
    let lookup = client.at_least(Height(0)).lookup(VenueId(0), *Nonce::all_of(id).start());
    Ok(in_time(lookup).await?.certified().header)
}

#[tokio::test]
async fn a_near_liar_and_a_sleeper_cannot_hide_a_hand_over() {
    let (stage, old) = Stage::start().await;
    stage.serve(&old.pay(1).hand_over_at(2, true).reopen().pay(1));
    stage.cast(0, Role::Serves(old.clone()));
    stage.cast(1, Role::Serves(old));
    assert_eq!(look_up(&stage.client().await, 1).await.unwrap().epoch(), Epoch(1));
}

#[tokio::test]
async fn a_liar_that_invents_or_withholds_a_hand_over_neither_fools_nor_stalls_a_client() {
    for lie in [Role::Invents, Role::Withholds] {
        let (stage, real) = Stage::start().await;
        stage.cast(0, lie(real.hand_over_at(2, false)));
        let venue = stage.venue().await;
        assert_eq!(settle(&venue, 1).await.unwrap().epoch(), Epoch(0));
        assert_eq!(look_up(venue.client(), 1).await.unwrap().epoch(), Epoch(0));
        assert!(venue.client().chain().hand_overs().is_empty());
    }
}

#[tokio::test]
async fn a_journal_keeps_the_receipts_that_stand_and_pays_a_given_up_id_once_more() {
    let (stage, old) = Stage::start().await;
    let venue = stage.venue().await;
    let kept = settle(&venue, 1).await.unwrap();
    let base = old.idle(300).height();
    settle(&venue, 2).await.unwrap();
    drop(venue);
    let new = old.hand_over_at(base, true).reopen();
    stage.serve(&new);
    stage.cast(0, Role::Serves(old.clone()));

    let venue = stage.venue().await;
    assert_eq!(venue.unfinished().await, [2]);
    let paid = settle(&venue, 2).await.unwrap();
    assert_eq!((paid.epoch(), settle(&venue, 1).await.unwrap()), (Epoch(1), kept));
    assert_eq!(new.height(), base + 2);
    drop(venue);

    // The journal now has the hand-over, so not even all the validators can hide it.
    stage.serve(&old);
    assert_eq!(settle(&stage.venue().await, 2).await.unwrap(), paid);
}

#[tokio::test]
async fn a_journals_receipt_that_seems_new_does_not_vouch_for_its_own_epoch() {
    let (stage, old) = Stage::start().await;
    old.run_ahead(1900);
    settle(&stage.venue().await, 1).await.unwrap();
    stage.serve(&old.hand_over_at(2, true).reopen());
    assert_eq!(settle(&stage.venue().await, 1).await.unwrap().epoch(), Epoch(1));
}

#[tokio::test]
async fn a_running_venue_stops_giving_a_receipt_once_it_is_given_up() {
    let (stage, old) = Stage::start().await;
    let venue = stage.venue().await;
    old.idle(50);
    settle(&venue, 1).await.unwrap();
    stage.serve(&old.hand_over_at(2, true).reopen());
    venue.client().ask_for_hand_overs().await.unwrap();
    assert_eq!(venue.client().verified_height(), Height(2));
    stage.cast(0, Role::Serves(old));
    assert_eq!(settle(&venue, 1).await.unwrap().epoch(), Epoch(1));
    assert_eq!(look_up(venue.client(), 1).await.unwrap().epoch(), Epoch(1));
}

#[tokio::test]
async fn a_read_from_above_the_base_does_not_take_a_hand_over_for_pruning() {
    let (stage, old) = Stage::start().await;
    let client = stage.client().await;
    old.pay(1).idle(50);
    client.latest_nonce_read(VenueId(0)).await.unwrap();
    stage.serve(&old.hand_over_at(2, true).idle(1));
    let read = in_time(client.latest_nonce_read(VenueId(0))).await;
    let header = read.unwrap().certified.header;
    assert_eq!((header.epoch(), header.height), (Epoch(1), Height(3)));
}

#[tokio::test]
async fn a_receipt_from_the_other_side_of_a_fork_below_the_base_does_not_count() {
    let (stage, lost) = Stage::start().await;
    settle(&stage.venue().await, 1).await.unwrap();
    stage.serve(&lost.fork_at(2).idle(600).hand_over_at(600, true).reopen());
    stage.cast(0, Role::Serves(lost.idle(600)));
    let venue = stage.venue().await;
    assert_eq!(settle(&venue, 1).await.unwrap_err().code(), "before_restart");
    assert!(in_time(venue.withdraw(1)).await.unwrap().is_empty());
    assert_eq!(look_up(&stage.client().await, 1).await.unwrap().epoch(), Epoch(1));
}

#[tokio::test]
async fn a_lookup_outlasts_its_timeout_while_it_walks_down_to_an_old_receipt() {
    // Every page takes 40 ms or more, so the 100 pages take longer than the timeout.
    let (stage, old) = Stage::start().await;
    stage.serve(&old.pay(1).idle(25_600).hand_over_at(25_603, true));
    stage.cast(0, Role::Silent);
    let options = Options { read_timeout: Duration::from_millis(3500), ..Options::default() };
    let client = Client::connect(stage.chain(), options).await.unwrap();
    assert_eq!(look_up(&client, 1).await.unwrap().height, Height(3));
}

#[tokio::test]
async fn rival_hand_overs_stop_a_client_unless_it_trusts_one() {
    let (stage, old) = Stage::start().await;
    let [one, other] = [1, 2].map(|base| old.hand_over_at(base, true).reopen());
    let id = REOPENED_AT + 1;
    stage.serve(&one);
    let venue = stage.venue().await;
    let paid = settle(&venue, id).await.unwrap();
    stage.serve(&other);
    assert_eq!(settle(&venue, id + 1).await.unwrap_err().code(), "forked");
    assert_eq!(settle(&venue, id).await.unwrap_err().code(), "forked");

    let trusting = async || {
        let chain = stage.chain();
        chain.trust(one.digest());
        Client::connect(chain, Options::default()).await
    };
    assert!(matches!(trusting().await, Err(Error::UnknownHandOver(_))));
    other.pay(id);
    stage.cast(3, Role::Serves(one.clone()));
    assert_eq!(look_up(&trusting().await.unwrap(), id).await.unwrap(), paid);
}

#[tokio::test]
async fn a_log_goes_back_over_empty_heights_and_stops_at_a_given_up_payment() {
    let (stage, old) = Stage::start().await;
    old.pay(1).idle(20).pay(2);
    let client = stage.client().await;
    let read_to = async |last| {
        let mut log = client.log(LogStart::Height(Height(1)));
        while log.next().await.unwrap().height() < Height(last) {}
        log
    };
    let (mut before, mut after) = (read_to(23).await, read_to(24).await);
    stage.serve(&old.hand_over_at(5, true).reopen());
    assert!(matches!(in_time(after.next()).await, Err(Error::GivenUp(Height(24)))));
    let next_transaction = async {
        loop {
            match *before.next().await.unwrap().header() {
                header if header.transactions > 0 => return (header.epoch(), header.height),
                _ => {}
            }
        }
    };
    assert_eq!(in_time(next_transaction).await, (Epoch(1), Height(6)));
}

/// Opens an account, which gets this number, and pays into it. Account 2 holds asset 1.
pub fn open(account: u32, asset: u32) -> Vec<Transaction> {
    let both = json!([{"open": {"asset": asset}}, {"settle": [[2 * asset, -1], [account, 1]]}]);
    serde_json::from_value(both).unwrap()
}

#[tokio::test]
async fn no_statement_or_draft_describes_an_account_by_an_opening_that_was_given_up() {
    let (stage, old) = Stage::start().await;
    old.commit(1, &open(3, 0)).commit(2, &open(4, 0));
    let client = stage.client().await;
    let mut statement = client.statement(VenueId(0), Height(3));
    statement.next().await.unwrap();
    let new = old.fork_at(3).idle(2).hand_over_at(5, true).reopen().commit(2, &open(4, 1));
    stage.serve(&new);
    client.ask_for_hand_overs().await.unwrap();

    let mut assets = Vec::new();
    while assets.is_empty() {
        assets.extend(in_time(statement.next()).await.unwrap().movements.iter().map(|it| it.asset));
    }
    assert_eq!(assets, [AssetId(1); 2]);
    for (branch, described) in [(&old, 0), (&new, 1)] {
        let accounts = vec![(AccountId(4), branch.account(4).encode())];
        let draft = Draft { accounts, ..new.batch().into() };
        assert_eq!(draft.accounts(client.chain()).unwrap().len(), described);
    }
}

#[tokio::test]
async fn no_proof_from_the_lost_side_of_a_fork_verifies_offline() {
    let (stage, lost) = Stage::start().await;
    lost.pay(1);
    let client = stage.client().await;
    let record = client.log(LogStart::Height(Height(3))).next().await.unwrap();
    let receipt = record.receipt(&HeightRecord::results_tree(&record.results), 0);
    let nonces = client.latest_nonce_read(VenueId(0)).await.unwrap();
    let verdicts = |chain| {
        [
            record.verify(chain).map(drop),
            receipt.verify(chain).map(drop),
            Answer::Committed(receipt.clone()).verify(chain, &lost.batch()),
            nonces.verify(chain, VenueId(0)).map(drop),
            lost.account(0).verify(chain, AccountId(0)).map(drop),
        ]
    };
    assert_eq!(verdicts(client.chain()), [Ok(()); 5]);
    stage.serve(&lost.fork_at(2).idle(3).hand_over_at(5, true));
    client.ask_for_hand_overs().await.unwrap();
    assert_eq!(verdicts(client.chain()), [Err(ProofError::Unanchored(Epoch(0))); 5]);
}

#[tokio::test]
async fn a_new_client_follows_more_hand_overs_than_one_answer_holds() {
    let (stage, branch) = Stage::start().await;
    (0..=tidewater_types::api::MAX_HAND_OVERS).for_each(|_| branch.idle(1).hand_over(false));
    for is_trusted in [false, true] {
        let chain = stage.chain();
        if is_trusted {
            chain.trust(branch.digest());
        }
        let client = Client::unsurveyed(chain, Options::default()).unwrap();
        in_time(client.follow_epochs()).await.unwrap();
        assert_eq!(client.chain().latest().epoch_id(), branch.digest());
    }
}
