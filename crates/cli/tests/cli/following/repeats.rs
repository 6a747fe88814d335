//! A repeat of a given-up id pays nothing but what its lost receipts show as paid.

use serde_json::{Value, json};
use tidewater_client::{Consent, Cycle, Draft, DraftError, Error, Sender, Settled, Venue};
use tidewater_types::api::Answer;
use tidewater_types::protocol::ceilings::FIRST_CEILING;
use tidewater_types::{
    AccountId, Epoch, Instruction, Nonce, Plan, Transaction, ValidatorId, VenueId,
};

use super::stage::{Branch, REOPENED_AT, Role, Stage, other_key, payment, venue_key};
use super::{in_time, settle_or_repeat};

fn pay(from: u32, to: u32, amount: i64) -> Value {
    json!({"settle": [[from, -amount], [to, amount]]})
}

fn open() -> Value {
    json!({"open": {"asset": 0}})
}

fn transaction(line: Value) -> Transaction {
    serde_json::from_value(line).unwrap()
}

/// The code of each line's or trade's outcome.
fn codes(settled: Result<Vec<Settled>, Error>) -> Vec<&'static str> {
    let outcomes = |one: &Settled| one.receipt().unwrap().result.outcomes.items();
    settled
        .unwrap()
        .iter()
        .flat_map(|one| Vec::from_iter(outcomes(one).iter().map(|it| it.code())))
        .collect()
}

fn cycle(lines: &[Value]) -> Cycle {
    Cycle::new(serde_json::from_value::<Vec<Instruction>>(lines.into()).unwrap())
}

async fn settle(venue: &Venue, id: u64, lines: &[Value]) -> Vec<&'static str> {
    codes(settle_or_repeat(venue, id, cycle(lines)).await)
}

async fn refusal(venue: &Venue, id: u64, lines: &[Value]) -> &'static str {
    in_time(venue.settle(id, cycle(lines))).await.unwrap_err().code()
}

async fn with_another_journal(stage: &Stage) -> Venue {
    Venue::open(stage.client().await, VenueId(0), venue_key(), &stage.path("another")).unwrap()
}

fn balance(branch: &Branch, account: u32) -> u64 {
    let read = branch.account(account);
    read.proof.verify(read.certified.header.state, AccountId(account)).unwrap().unwrap().balance
}

/// Ends the epoch of `kept` as a drafter would that knows of no fork. The genesis has three accounts.
async fn give_up(stage: &Stage, kept: &Branch, venue: &Venue, retires_below: u32) {
    let retires_below = Some(AccountId(retires_below));
    kept.hand_over_by(|plan| Plan { gives_up: true, retires_below, ..plan });
    stage.serve(&kept.reopen());
    venue.client().ask_for_hand_overs().await.unwrap();
}

#[tokio::test]
async fn a_given_up_failure_is_paid_once_however_it_was_sent_again() {
    let edited = json!({"settle": [[0, -1500], [1, 1500]], "ref": "second try"});
    for (again, is_netted) in [(pay(0, 1, 1500), false), (edited.clone(), false), (edited, true)] {
        let (stage, lost) = Stage::start().await;
        let (venue, other) = (stage.venue().await, with_another_journal(&stage).await);
        let mut first = vec![pay(0, 1, 5), pay(0, 1, 1500)];
        if is_netted {
            first = vec![json!({"net": first})];
        }
        let second = [pay(1, 0, 900), again];
        assert_eq!(settle(&venue, 1, &first).await, ["ok", "insufficient_funds"]);
        assert_eq!(settle(&other, 2, &second).await, ["ok", "ok"]);

        let kept = lost.fork_at(2);
        give_up(&stage, &kept, &venue, 7).await;
        other.client().ask_for_hand_overs().await.unwrap();
        assert_eq!(settle(&other, 2, &second).await, ["ok", "ok"]);
        kept.commit(3, &[transaction(pay(1, 0, 1600))]);
        venue.allow_repeat(1).await.unwrap();
        assert_eq!(codes(in_time(venue.resume(1)).await), ["ok", "unknown_account"]);
        for venue in [&venue, &other] {
            assert_eq!(settle(venue, 1, &first).await, ["ok", "unknown_account"]);
        }
        assert_eq!(balance(&kept, 0), 1995);
    }
}

#[tokio::test]
async fn of_two_equal_lines_a_repeat_pays_the_one_that_was_paid() {
    let (stage, lost) = Stage::start().await;
    let (venue, fees) = (stage.venue().await, [pay(0, 1, 600), pay(0, 1, 600)]);
    lost.idle(1);
    assert_eq!(settle(&venue, 1, &fees).await, ["ok", "insufficient_funds"]);
    let mut kept = lost.fork_at(2).commit(2, &[transaction(pay(1, 0, 1000))]);
    for _ in 0..2 {
        give_up(&stage, &kept, &venue, 7).await;
        let before = kept.height();
        assert_eq!(settle(&venue, 1, &fees).await, ["ok", "unknown_account"]);
        kept = kept.fork_at(before);
    }
}

#[tokio::test]
async fn a_repeat_pays_no_account_whose_number_a_forks_kept_side_gave_to_another() {
    let (stage, lost) = Stage::start().await;
    let (venue, kept) = (stage.venue().await, lost.fork_at(2).commit(9, &[transaction(open())]));
    let sweep = json!({"sweep": {"from": 1, "to": 3, "keep": 999}});
    let lines = [pay(0, 3, 5), sweep, pay(0, 1, 7)];
    // Above the base, the receipts do not show that they are of a fork.
    lost.idle(1);
    settle(&venue, 1, &[open()]).await;
    assert_eq!(settle(&venue, 2, &lines).await, ["ok"; 3]);

    give_up(&stage, &kept, &venue, 7).await;
    assert_eq!(settle(&venue, 1, &[open()]).await, ["ok"]);
    assert_eq!(settle(&venue, 2, &lines).await, ["unknown_account", "unknown_account", "ok"]);
    assert_eq!([0, 3].map(|account| balance(&kept, account)), [993, 0]);
}

#[tokio::test]
async fn a_repeat_pays_an_account_from_below_the_base_and_no_number_that_was_not_retired() {
    let (stage, lost) = Stage::start().await;
    let (venue, lines) = (stage.venue().await, [pay(0, 3, 5), pay(0, 4, 7)]);
    let kept = lost.commit(8, &[transaction(open())]).fork_at(3);
    lost.commit(9, &[transaction(open())]);
    assert_eq!(settle(&venue, 1, &lines).await, ["ok"; 2]);

    give_up(&stage, &kept, &venue, 4).await;
    kept.commit(10, &[transaction(open())]);
    assert_eq!(settle(&venue, 1, &lines).await, ["ok", "unknown_account"]);
    assert_eq!([3, 4].map(|account| balance(&kept, account)), [5, 0]);
}

#[tokio::test]
async fn clients_that_have_not_heard_of_a_restart_sign_nothing_old_again() {
    let (stage, old) = Stage::start().await;
    let sender = async |nonce| Sender::new(stage.client().await, VenueId(0), venue_key(), nonce);
    let (venue, by_hand) = (stage.venue().await, sender(Nonce(0)).await.unwrap());
    let sender = sender(Nonce(1)).await.unwrap();
    let signed = by_hand.sign_cycle(Cycle::new(vec![payment()]), Nonce(0)).unwrap();
    let other = with_another_journal(&stage).await;
    for client in [venue.client(), other.client(), sender.client(), by_hand.client()] {
        client.follow_epochs().await.unwrap();
    }
    stage.serve(&old.hand_over_at(2, true).reopen());

    assert_eq!(refusal(&venue, 1, &[pay(0, 1, 5)]).await, "before_restart");
    assert_eq!(settle(&other, REOPENED_AT + 1, &[pay(0, 1, 5)]).await, ["ok"]);
    let sent = in_time(sender.settle(Cycle::new(vec![payment()])).unwrap()).await.unwrap();
    for lapsed in [sent, in_time(by_hand.client().submit(&signed)).await.unwrap()] {
        assert!(
            matches!(&lapsed[0].answer, Answer::Expired(it) if it.certified.header.epoch() == Epoch(1))
        );
    }
    assert_eq!(by_hand.renew(&signed[0]).unwrap_err().code(), "before_restart");
}

#[tokio::test]
async fn a_receipt_from_the_lost_side_of_a_known_fork_repeats_nothing() {
    // The plan shows the fork, or else the lost receipt is below its base.
    for (disputes_from, idle) in [(Some(AccountId(3)), 0), (None, 5)] {
        let (stage, lost) = Stage::start().await;
        let kept = lost.fork_at(2).commit(8, &[transaction(open())]).idle(idle);
        lost.commit(9, &[transaction(open())]).idle(2);
        let (venue, lines) = (stage.venue().await, [pay(0, 3, 5), pay(0, 1, 7)]);
        assert_eq!(settle(&venue, 1, &lines).await, ["ok"; 2]);

        let retires_below = Some(AccountId(7));
        kept.hand_over_by(|plan| Plan { gives_up: true, retires_below, disputes_from, ..plan });
        stage.serve(&kept.reopen());
        venue.client().ask_for_hand_overs().await.unwrap();
        assert_eq!(refusal(&venue, 1, &lines).await, "before_restart");
        assert_eq!([0, 3].map(|account| balance(&kept, account)), [1000, 0]);
    }
}

#[tokio::test]
async fn a_given_up_failure_is_not_paid_by_a_journal_that_never_saw_it() {
    let (stage, lost) = Stage::start().await;
    let lines = [pay(0, 1, 1500)];
    assert_eq!(settle(&stage.venue().await, 1, &lines).await, ["insufficient_funds"]);
    let other = with_another_journal(&stage).await;
    give_up(&stage, &lost.fork_at(2).commit(2, &[transaction(pay(1, 0, 900))]), &other, 7).await;
    assert_eq!(refusal(&other, 1, &lines).await, "before_restart");
}

#[tokio::test]
async fn nothing_is_sent_to_an_older_protocol_until_it_has_been_migrated() {
    let (stage, branch) = Stage::of_protocol("released", 11).await;
    let (venue, lines) = (stage.venue().await, [pay(0, 1, 5)]);
    assert_eq!(refusal(&venue, 1, &lines).await, "migration_needed");
    assert_eq!(venue.withdraw(1).await.unwrap_err().code(), "migration_needed");
    assert!(venue.unfinished().await.is_empty());

    branch.hand_over(false);
    assert_eq!(settle(&venue, 1, &lines).await, ["ok"]);
}

#[tokio::test]
async fn a_saved_batch_gets_its_receipt_from_a_client_that_has_not_heard_of_its_history() {
    let (stage, old) = Stage::start().await;
    let client = stage.client().await;
    client.follow_epochs().await.unwrap();
    let new = old.hand_over_at(2, true).reopen().pay(1);
    stage.serve(&new);
    assert_eq!(codes(in_time(client.submit(&[new.batch()])).await), ["ok"]);
}

#[tokio::test]
async fn a_net_that_striking_out_would_make_too_heavy_is_refused() {
    let (stage, lost) = Stage::start().await;
    let trade = |amount| Instruction::from(transaction(pay(0, 1, amount)));
    let cycle = Cycle::netting(&vec![trade(1); 385_000]).unwrap();
    // The stand-ins commit each batch in a height of its own.
    let venue = stage.venue().await;
    venue.settle(1, Cycle { joins_nets: false, ..cycle.clone() }).await.unwrap();
    give_up(&stage, &lost.fork_at(2), &venue, 7).await;
    venue.allow_repeat(1).await.unwrap();
    assert_eq!(in_time(venue.settle(1, cycle)).await.unwrap_err().code(), "before_restart");
}

#[tokio::test]
async fn a_disputed_number_is_not_paid_by_a_new_journal() {
    let (stage, lost) = Stage::start().await;
    let (kept, lines) = (lost.fork_at(2).commit(8, &[transaction(open())]), [pay(0, 3, 5)]);
    lost.commit(9, &[transaction(open())]);
    assert_eq!(settle(&stage.venue().await, 1, &lines).await, ["ok"]);
    kept.hand_over_by(|plan| Plan { gives_up: true, disputes_from: Some(AccountId(3)), ..plan });
    stage.serve(&kept.reopen());
    assert_eq!(refusal(&with_another_journal(&stage).await, 1, &lines).await, "before_restart");
    assert_eq!(balance(&kept, 3), 0);
}

#[tokio::test]
async fn two_machines_that_repeat_a_grant_after_its_revocation_change_no_right() {
    let (stage, lost) = Stage::start().await;
    let (venue, other) = (stage.venue().await, with_another_journal(&stage).await);
    let mandate = |allow| json!({"mandate": {"account": 0, "venue": 1, "allow": allow}});
    let (grant, revocation) = ([mandate(true), pay(0, 1, 5)], [mandate(false)]);
    assert_eq!(settle(&venue, 1, &grant).await, ["ok"; 2]);
    assert_eq!(settle(&other, 2, &revocation).await, ["ok"]);

    let kept = lost.fork_at(2);
    give_up(&stage, &kept, &venue, 7).await;
    other.client().ask_for_hand_overs().await.unwrap();
    assert_eq!(settle(&other, 2, &revocation).await, ["unknown_account"]);
    assert_eq!(settle(&venue, 1, &grant).await, ["unknown_account", "ok"]);
}

#[tokio::test]
async fn a_lost_revocation_stays_listed_after_its_repeat_and_a_second_restart() {
    let (stage, first) = Stage::start().await;
    let venue = stage.venue().await;
    let mandate = |allow| [json!({"mandate": {"account": 0, "venue": 1, "allow": allow}})];
    settle(&venue, 1, &mandate(true)).await;
    let mut kept = first.fork_at(first.height());
    settle(&venue, 2, &mandate(false)).await;
    for repeats in [true, false] {
        give_up(&stage, &kept, &venue, 7).await;
        if repeats {
            assert_eq!(settle(&venue, 2, &mandate(false)).await, ["unknown_account"]);
        }
        kept = kept.keep_time();
        let rights = in_time(venue.rights()).await.unwrap();
        assert!(!rights.on_hold && !rights.hold_lifted);
        assert_eq!(json!(rights.undone), json!([{"id": "2", "line": mandate(false)[0]}]));
    }
}

#[tokio::test]
async fn a_draft_that_a_hand_over_has_ended_is_not_signed() {
    let (stage, branch) = Stage::start().await;
    let (drafter, cosigners) = (stage.venue().await, [(VenueId(1), 1)]);
    let draft = drafter.draft(1, vec![payment().into()], &cosigners, Draft::USUAL_LIFE);
    let draft = in_time(draft).await.unwrap();
    branch.hand_over(false);
    let journal = stage.path("cosigner");
    let cosigner = Venue::open(stage.client().await, VenueId(1), other_key(), &journal).unwrap();
    cosigner.client().ask_for_hand_overs().await.unwrap();
    let refusal = in_time(cosigner.cosign(1, &draft, Consent::default())).await.unwrap_err();
    assert!(matches!(refusal, Error::BadDraft(DraftError::BeforeHandOver)), "{refusal}");
}

#[tokio::test]
async fn a_cosigner_that_repeats_a_lost_trade_can_still_sign_it_again() {
    let (stage, lost) = Stage::start().await;
    let journal = stage.path("cosigner");
    let cosigner = Venue::open(stage.client().await, VenueId(1), other_key(), &journal).unwrap();
    let (drafter, cosigners) = (stage.venue().await, [(VenueId(1), 1)]);
    let trade = || async {
        let draft = drafter.draft(1, vec![payment().into()], &cosigners, Draft::USUAL_LIFE).await?;
        let consent = Consent { renewal: true, ..Consent::default() };
        let signed = [cosigner.cosign(1, &draft, consent).await?];
        drafter.conclude(1, &signed).await?;
        Ok(vec![cosigner.conclude(1, &signed).await?])
    };
    let kept = lost.fork_at(2).keep_time();
    assert_eq!(codes(in_time(trade()).await), ["ok"]);
    give_up(&stage, &kept, &drafter, 7).await;
    cosigner.client().ask_for_hand_overs().await.unwrap();
    in_time(cosigner.reopen(2, Vec::new())).await.unwrap();
    let repeated = in_time(cosigner.conclude(1, &[])).await.unwrap();
    assert!(matches!(repeated.answer, Answer::Expired(_)));
    for signer in [&drafter, &cosigner] {
        assert_eq!(
            in_time(trade()).await.map_err(|it: Error| it.code()).err(),
            Some("repeat_not_allowed")
        );
        signer.allow_repeat(1).await.unwrap();
    }
    assert_eq!(codes(in_time(trade()).await), ["ok"]);
}

/// The id 2 has the same lost receipt in both histories. In one its line is still owed. In the other
/// the kept side of a fork, which the plan does not show, paid that line under the id 1.
#[tokio::test]
async fn a_lost_receipt_pays_nothing_by_itself_since_it_may_be_of_an_unknown_fork() {
    for has_forked in [false, true] {
        let (stage, lost) = Stage::start().await;
        let (venue, standby) = (stage.venue().await, with_another_journal(&stage).await);
        let lines = [pay(0, 1, 5)];
        let other_side =
            has_forked.then(|| lost.fork_at(2).commit(1, &[transaction(pay(0, 1, 5))]));
        assert!(in_time(standby.withdraw(1)).await.unwrap().is_empty());
        let kept = other_side.unwrap_or_else(|| lost.fork_at(3));
        settle(&venue, 2, &lines).await;
        give_up(&stage, &kept, &venue, 7).await;
        assert_eq!(refusal(&venue, 2, &lines).await, "repeat_not_allowed");
        assert_eq!(in_time(venue.resume(2)).await.unwrap_err().code(), "repeat_not_allowed");

        // The chain's answer for the id 1 tells the venue which it is.
        standby.client().ask_for_hand_overs().await.unwrap();
        if in_time(standby.withdraw(1)).await.unwrap().is_empty() {
            assert_eq!(settle(&venue, 2, &lines).await, ["ok"]);
        } else {
            assert!(in_time(venue.withdraw(2)).await.unwrap().is_empty());
        }
        assert_eq!((balance(&kept, 0), venue.unfinished().await), (995, Vec::new()));
    }
}

#[tokio::test]
async fn a_loan_is_not_made_again_by_itself_though_an_earlier_restarts_repeat_was_allowed() {
    let (stage, mut lost) = Stage::start().await;
    let (lender, loan) = (stage.venue().await, [pay(0, 1, 500)]);
    for _ in 0..2 {
        let kept = lost.fork_at(lost.height());
        // Only the lender knows that it relied on a pledge, which these heights also have.
        assert_eq!(settle(&lender, 1, &loan).await, ["ok"]);
        give_up(&stage, &kept, &lender, 7).await;
        assert_eq!(refusal(&lender, 1, &loan).await, "repeat_not_allowed");
        assert_eq!((balance(&kept, 0), lender.unfinished().await), (1000, vec![1]));
        lost = kept;
    }
}

#[tokio::test]
async fn resuming_a_lost_capped_grant_finishes_both_its_ids_and_grants_nothing() {
    for order in [[1, 2], [2, 1]] {
        let (stage, lost) = Stage::start().await;
        let (venue, kept) = (stage.venue().await, lost.fork_at(2));
        in_time(venue.grant_capped([1, 2], AccountId(0), VenueId(1), 50)).await.unwrap();
        give_up(&stage, &kept, &venue, 7).await;
        assert_eq!(venue.unfinished().await, [1, 2]);
        for id in order {
            let answer = in_time(venue.resume(id)).await;
            assert!(id == 1 || matches!(answer, Err(Error::Failed(1, _))), "{answer:?}");
        }
        assert_eq!(venue.unfinished().await, [0; 0]);
        assert!(in_time(venue.paid(2)).await.unwrap().batches.is_empty());
    }
}

#[tokio::test]
async fn a_repeated_sweep_moves_nothing() {
    let (stage, lost) = Stage::start().await;
    let (venue, lines) =
        (stage.venue().await, [json!({"sweep": {"from": 0, "to": 1, "keep": 990}})]);
    assert_eq!(settle(&venue, 1, &lines).await, ["ok"]);
    let kept = lost.fork_at(2);
    give_up(&stage, &kept, &venue, 7).await;
    kept.commit(2, &[transaction(pay(1, 0, 500))]);
    assert_eq!(settle(&venue, 1, &lines).await, ["unknown_account"]);
    assert_eq!(balance(&kept, 0), 1500);
}

#[tokio::test]
async fn a_receipt_from_before_an_earlier_restart_repeats_nothing() {
    let (stage, first) = Stage::start().await;
    let (venue, other) = (stage.venue().await, with_another_journal(&stage).await);
    let lines = [pay(0, 1, 5)];
    settle(&venue, 1, &lines).await;
    let second = first.fork_at(2);
    give_up(&stage, &second, &other, 7).await;
    assert!(in_time(other.withdraw(1)).await.unwrap().is_empty());
    settle(&other, REOPENED_AT + 1, &lines).await;

    let third = second.fork_at(3);
    give_up(&stage, &third, &other, 7).await;
    venue.client().ask_for_hand_overs().await.unwrap();
    assert_eq!(settle(&other, REOPENED_AT + 1, &lines).await, ["ok"]);
    assert_eq!(refusal(&venue, 1, &lines).await, "before_restart");
    assert_eq!(balance(&third, 0), 995);
}

#[tokio::test]
async fn an_old_id_that_has_been_withdrawn_since_is_neither_superseded_nor_unpaid() {
    let (stage, lost) = Stage::start().await;
    let (venue, other) = (stage.venue().await, with_another_journal(&stage).await);
    let (lines, cycle) = ([pay(0, 1, 5)], [Instruction::from(payment())]);
    assert!(in_time(venue.withdraw(1)).await.unwrap().is_empty());
    let kept = lost.fork_at(3);
    settle(&venue, 2, &lines).await;
    give_up(&stage, &kept, &venue, 7).await;
    for id in [2, REOPENED_AT + 1] {
        assert!(in_time(other.withdraw(id)).await.unwrap().is_empty());
    }
    for venue in [&venue, &other] {
        assert_eq!(refusal(venue, 2, &lines).await, "before_restart");
        assert_eq!(in_time(venue.unpaid(2, &cycle)).await.unwrap_err().code(), "before_restart");
        // One had ended before the restart, and the other is new.
        for id in [1, REOPENED_AT + 1] {
            let settled = in_time(venue.settle(id, Cycle::new(cycle.to_vec()))).await.unwrap();
            assert!(matches!(settled[0].answer, Answer::Superseded(_)));
            assert_eq!(in_time(venue.unpaid(id, &cycle)).await.unwrap().unwrap(), cycle);
        }
    }
}

#[tokio::test]
async fn a_held_venue_signs_nothing_until_it_has_reopened_above_all_its_ids() {
    let (stage, lost) = Stage::start().await;
    let (venue, lines) = (stage.venue().await, [pay(0, 1, 5)]);
    let reopen = async |id, corrections: &[Value]| {
        let corrections = serde_json::from_value(corrections.into()).unwrap();
        in_time(venue.reopen(id, corrections)).await.map(drop).map_err(|why| why.code())
    };
    lost.keep_time();
    assert_eq!(reopen(9, &[]).await, Err("bad_cycle"), "no restart has held it");
    settle(&venue, 1, &lines).await;
    let kept = lost.fork_at(lost.height()).keep_time();
    settle(&venue, 5, &lines).await;
    kept.hand_over(true);
    stage.serve(&kept.idle(1));
    venue.client().ask_for_hand_overs().await.unwrap();

    assert_eq!(settle(&with_another_journal(&stage).await, 1, &lines).await, ["ok"]);
    for id in [5, 6] {
        assert_eq!(refusal(&venue, id, &lines).await, "on_hold");
    }
    let (standby, malformed) = (with_another_journal(&stage).await, [pay(0, 0, 5)]);
    assert_eq!(refusal(&standby, 5, &malformed).await, "id_in_use", "the first can repeat it");
    assert_eq!((kept.held_count(), venue.unfinished().await), (0, vec![5]));
    let revoke = |account| json!({"mandate": {"account": account, "venue": 1, "allow": false}});
    assert_eq!(reopen(5, &[]).await, Err("bad_id"), "only the journal knows of it");
    assert_eq!(reopen(6, &lines).await, Err("bad_cycle"));
    assert_eq!(reopen(6, &[revoke(0), revoke(99)]).await, Err("bad_correction"));
    assert_eq!(refusal(&venue, 5, &lines).await, "on_hold");
    assert_eq!(reopen(6, &[revoke(0)]).await, Err("bad_id"));
    for _ in 0..2 {
        assert_eq!(reopen(7, &[revoke(0)]).await, Ok(()));
    }
    assert_eq!(refusal(&venue, 4, &lines).await, "before_restart");
    assert_eq!([settle(&venue, 5, &lines).await, settle(&venue, 8, &lines).await], [["ok"]; 2]);
    assert_eq!(balance(&kept, 0), 985);

    // The same command, given again after another restart, would leave the id 8 above N.
    kept.hand_over(true);
    kept.idle(1);
    assert_eq!(reopen(7, &[revoke(0)]).await, Err("bad_id"));
}

#[tokio::test]
async fn a_journal_that_proves_n_too_low_repeats_nothing_unasked() {
    let (stage, lost) = Stage::start().await;
    let (venue, lines) = (stage.venue().await, [pay(0, 1, 5)]);
    let (kept, highest) = (lost.fork_at(2), REOPENED_AT + 20);
    settle(&venue, highest, &lines).await;
    give_up(&stage, &kept, &venue, 7).await;
    assert_eq!(refusal(&venue, highest, &lines).await, "repeat_not_allowed");
    assert_eq!(refusal(&venue, highest - 1, &lines).await, "before_restart");
    assert_eq!(balance(&kept, 0), 1000);
    for id in [highest, highest + 1] {
        assert_eq!(settle(&venue, id, &lines).await, ["ok"]);
    }
}

/// The lost side withdrew the id 1, or saw it fail, and paid its line as the id 2. The kept side
/// paid the id 1, and the plan shows no fork.
#[tokio::test]
async fn no_repeat_is_allowed_beside_a_lost_receipt_that_the_chain_contradicts() {
    for (is_withdrawn, is_below_the_base) in [(true, false), (false, false), (false, true)] {
        let (stage, lost) = Stage::start().await;
        let (venue, line) = (stage.venue().await, pay(0, 1, 1500));
        let (kept, funded) = (lost.fork_at(2), [pay(1, 0, 900), line.clone()]);
        let id = if is_below_the_base { 3 } else { 1 };
        kept.commit(id, &funded.clone().map(transaction)).idle(2);
        if !is_below_the_base {
            lost.idle(5);
        }
        match is_withdrawn {
            true => assert!(in_time(venue.withdraw(1)).await.unwrap().is_empty()),
            false => assert_eq!(settle(&venue, 1, &[line]).await, ["insufficient_funds"]),
        }
        lost.idle(5);
        assert_eq!(settle(&venue, 2, &funded).await, ["ok"; 2]);

        give_up(&stage, &kept, &venue, 7).await;
        venue.allow_repeat(2).await.unwrap();
        assert_eq!(refusal(&venue, 2, &funded).await, "before_restart");
        assert_eq!(balance(&kept, 0), 400);
    }
}

/// A restarted chain whose validators have seen the ids below these.
async fn having_seen(seen: [Option<u64>; 4]) -> Stage {
    let (stage, branch) = Stage::start().await;
    let kept = branch.hand_over_at(2, true).idle(1).keep_time();
    for (validator, first) in seen.into_iter().enumerate() {
        let forgetful = Role::KeepsNoNote(kept.clone());
        stage.cast(validator, first.map_or(forgetful, |it| Role::HasSeen(kept.clone(), it)));
    }
    stage
}

/// The least N with which a new journal reopens there, and whom it must overrule for that.
async fn least_n(seen: [Option<u64>; 4]) -> (u64, Vec<usize>) {
    let stage = having_seen(seen).await;
    let venue = stage.venue().await;
    let rights = in_time(venue.rights()).await.unwrap();
    let least = rights.highest_id.map_or(0, |id| id + 1);
    if let Some(highest) = least.checked_sub(1) {
        let everyone = [0, 1, 2, 3].map(ValidatorId);
        let refusal = in_time(venue.reopen_overruling(highest, Vec::new(), &everyone)).await;
        assert!(matches!(refusal, Err(Error::TooLowToReopen { .. })), "{refusal:?}");
    }
    let doubted = Vec::from_iter(rights.doubted_ids.iter().map(|it| it.validator));
    if let [_, others @ ..] = &doubted[..] {
        let refusal = in_time(venue.reopen_overruling(least, Vec::new(), others)).await;
        assert!(matches!(refusal, Err(Error::NotedAsSent { .. })), "{refusal:?}");
    }
    in_time(venue.reopen_overruling(least, Vec::new(), &doubted)).await.unwrap();
    (least, doubted.iter().map(|it| it.index()).collect())
}

#[tokio::test]
async fn a_venue_reopens_only_above_the_ids_that_validators_have_seen_whatever_one_says() {
    for liar in 0..4 {
        for (lie, overruled) in [(0, vec![]), (u64::MAX, vec![(3 + liar) % 4])] {
            // One honest validator has been away.
            let mut seen = [23, 23, 2, lie].map(Some);
            seen.rotate_right(liar);
            assert_eq!(least_n(seen).await, (23, overruled));
        }
    }
    assert_eq!(least_n([None; 4]).await, (0, vec![]));
}

#[tokio::test]
async fn a_venue_does_not_reopen_unawares_below_an_id_that_one_validator_remembers() {
    for holder in 0..4 {
        let mut seen = [Some(23), Some(2), Some(2), None];
        seen.rotate_right(holder);
        let stage = having_seen(seen).await;
        let venue = stage.venue().await;
        for id in [2, 22] {
            let refusal = in_time(venue.reopen(id, Vec::new())).await.unwrap_err();
            assert!(refusal.to_string().contains(&format!("{holder} has noted the id 22")));
        }
        in_time(venue.reopen(23, Vec::new())).await.unwrap();
    }
}

#[tokio::test]
async fn a_liar_beside_a_silent_validator_costs_a_venue_one_flag_and_no_ids() {
    let stage = having_seen([u64::MAX, 2, 2, 2].map(Some)).await;
    stage.cast(3, Role::Down);
    let venue = stage.venue().await;
    let rights = in_time(venue.rights()).await.unwrap();
    assert_eq!((rights.highest_id, rights.unheard), (Some(1), vec![ValidatorId(3)]));
    let refusal = in_time(venue.reopen(2, Vec::new())).await.unwrap_err();
    assert!(refusal.to_string().ends_with("`--overrule 0`"), "{refusal}");
    in_time(venue.reopen_overruling(2, Vec::new(), &[ValidatorId(0)])).await.unwrap();
}

/// The venue's own ids may be that high, so it must say that they were not.
#[tokio::test]
async fn a_thief_that_took_the_last_id_in_lost_heights_leaves_the_venue_room_to_reopen() {
    let (least, overruled) = least_n([Some(FIRST_CEILING); 4]).await;
    assert!(least < FIRST_CEILING - 1_000_000_000);
    assert_eq!(overruled, [0, 1, 2, 3]);
}

/// In the other of the two histories no journal was lost, and these ids are new.
#[tokio::test]
#[should_panic(expected = "known limit a-low-n-that-nobody-remembers")]
async fn a_lost_id_above_n_is_not_taken_for_new_although_nobody_remembers_it() {
    let (stage, lost) = Stage::start().await;
    let (venue, kept) = (stage.venue().await, lost.fork_at(2));
    let (first, again) = ([pay(0, 1, 1001)], [pay(1, 0, 1000), pay(0, 1, 1001)]);
    assert_eq!(settle(&venue, REOPENED_AT + 1, &first).await, ["insufficient_funds"]);
    assert_eq!(settle(&venue, REOPENED_AT + 2, &again).await, ["ok"; 2]);

    let successor = with_another_journal(&stage).await;
    give_up(&stage, &kept, &successor, 7).await;
    _ = in_time(successor.settle(REOPENED_AT + 2, cycle(&again))).await;
    kept.commit(3, &[transaction(pay(1, 0, 1001))]);
    let before = balance(&kept, 0);
    _ = in_time(successor.settle(REOPENED_AT + 1, cycle(&first))).await;
    assert_eq!(balance(&kept, 0), before, "known limit a-low-n-that-nobody-remembers");
}
