//! A reader that stops, and goes on after a hand-over, misses no transaction in silence.

use std::fs;

use tidewater_client::{Cursor, Error, LogStart, Page};
use tidewater_types::{Chain, Epoch, Genesis, Height, Mark, Position, VenueId};

use super::commands::until;
use super::in_time;
use super::stage::Branch;
use super::stage::Stage;

/// The first page that a new client gives.
async fn page(stage: &Stage, start: impl Into<LogStart>) -> Result<Page, Error> {
    in_time(stage.client().await.statement(VenueId(0), start).next()).await
}

#[tokio::test]
async fn a_cursor_above_the_base_goes_back_and_a_bare_height_there_is_refused() {
    let (stage, old) = Stage::start().await;
    old.idle(20);
    let saved = page(&stage, Height(20)).await.unwrap().cursor();
    stage.serve(&old.hand_over_at(4, false).idle(2).pay(1).idle(300));

    let resumed = page(&stage, saved).await.unwrap();
    assert_eq!((resumed.cursor().epoch, resumed.cursor().next), (Epoch(1), Height(6)));
    assert_eq!(page(&stage, saved.next).await.unwrap_err().code(), "bad_cursor");
    // These miss nothing, whenever they were saved.
    for height in [3, 5, 7, 300].map(Height) {
        assert_eq!(page(&stage, height).await.unwrap().certified.header.height, height);
    }
    let later = Cursor::bare(Epoch(1), saved.next);
    assert_eq!(page(&stage, later).await.unwrap().certified.header.height, saved.next);
    let ahead = Cursor { epoch: Epoch(2), ..saved };
    assert_eq!(page(&stage, ahead).await.unwrap_err().code(), "bad_cursor");
}

#[tokio::test]
async fn only_a_cursor_from_after_heights_were_given_up_goes_on() {
    let (stage, old) = Stage::start().await;
    old.pay(1);
    let saved = page(&stage, Height(3)).await.unwrap().cursor();
    stage.serve(&old.fork_at(2).pay(2).idle(5).hand_over_at(8, true).idle(1));
    assert_eq!(page(&stage, saved).await.unwrap_err().code(), "given_up");
    assert_eq!(page(&stage, saved.next).await.unwrap_err().code(), "bad_cursor");

    let again = page(&stage, Height(1)).await.unwrap().cursor();
    assert_eq!(page(&stage, again).await.unwrap().certified.header.height, Height(2));
}

#[tokio::test]
async fn readers_learn_that_a_hand_over_has_gone_back_into_an_earlier_epoch() {
    let (stage, first) = Stage::start().await;
    let second = first.pay(1).idle(2).pay(2).hand_over_at(6, false);
    let client = stage.client().await;
    let mut log = client.log(Height(1).into());
    for _ in 1..=6 {
        in_time(log.next()).await.unwrap();
    }
    // The log crosses the first hand-over, and is given no height of its epoch.
    stage.serve(&second);
    client.ask_for_hand_overs().await.unwrap();
    tokio::select! {
        _ = log.next() => panic!("there is no height 7"),
        () = until(|| second.is_awaited()) => {}
    }
    stage.succeeds("index --books kept.db --until 5").await;
    stage.succeeds("index --books lost.db --until 6").await;
    stage.succeeds("history export log --until 6").await;

    stage.serve(&second.hand_over_at(4, true).reopen().pay(3).pay(4).idle(3));
    assert_eq!(in_time(log.next()).await.unwrap_err().code(), "given_up");
    stage.fails("index --books lost.db --until 10", "given_up").await;
    stage.succeeds("index --books kept.db --until 10").await;
    stage.succeeds("history export log --until 10").await;
    assert_eq!(stage.succeeds("audit --history log").await["transactions"], 4);
}

#[tokio::test]
async fn a_command_that_resumes_by_a_bare_height_skips_no_payment() {
    for gives_up in [false, true] {
        let (stage, old) = Stage::start().await;
        old.idle(20);
        assert_eq!(stage.succeeds("statement 0 --until 20").await["cursor"], 21);
        stage.serve(&old.hand_over_at(4, gives_up).reopen().pay(1).idle(30));

        stage.fails("statement 0 --from 21 --until 30", "bad_cursor").await;
        let resumed = stage.run("statement 0 --from 21 --epoch 0 --until 30").await;
        match gives_up {
            true => assert_eq!(resumed["error"]["code"], "given_up"),
            false => assert_eq!(resumed["movements"], 2),
        }
        assert_eq!(
            stage.succeeds("statement 0 --from 5 --epoch 1 --until 30").await["movements"],
            2
        );
        if gives_up {
            let by_position = page(&stage, LogStart::Position(Position(1))).await;
            assert_eq!(by_position.unwrap_err().code(), "bad_cursor");
        }
    }
}

#[tokio::test]
async fn a_receipt_that_refutes_a_plain_hand_over_shows_a_fork_until_heights_are_given_up() {
    // The lost payment at height 3 is above the base, at it, just below it, or far below it.
    for base in [2, 3, 4, 9] {
        let (stage, lost) = Stage::start().await;
        lost.pay(1);
        stage.succeeds("nonce 0 1048576 --save lost.json").await;
        let plain = lost.fork_at(2).idle(7).hand_over_at(base, false).idle(1);
        for (branch, code) in [(plain.hand_over_at(2, true), "given_up"), (plain, "forked")] {
            stage.serve(&branch);
            fs::write(stage.path("epochs"), stage.succeeds("epochs").await.to_string()).unwrap();
            stage.fails("verify lost.json --epochs epochs", code).await;
        }
    }
}

#[tokio::test]
async fn a_cursor_that_has_read_a_lost_payment_never_goes_on() {
    // The cursor ends at height 8. The other side has no payment, or just as many.
    for (base, pays, gives_up, code) in [
        (2, false, false, "forked"),
        (6, true, false, "forked"),
        (8, true, false, "forked"),
        (12, true, false, "forked"),
        (6, true, true, "given_up"),
        (12, true, true, "given_up"),
    ] {
        let (stage, lost) = Stage::start().await;
        lost.pay(1).idle(5);
        stage.succeeds("statement 0 --cursor cursor --until 8").await;
        let kept = if pays { lost.fork_at(2).pay(2) } else { lost.fork_at(2) };
        stage.serve(&kept.idle(10).hand_over_at(base, gives_up).idle(20));
        stage.fails("statement 0 --cursor cursor --until 20", code).await;
    }
}

#[tokio::test]
async fn a_cursor_below_a_base_that_gave_heights_up_skips_no_payment() {
    let (stage, old) = Stage::start().await;
    old.pay(1).idle(1);
    stage.succeeds("statement 0 --cursor cursor --until 4").await;
    stage.serve(&old.pay(2).idle(3).hand_over_at(8, true).reopen().pay(3));
    assert_eq!(stage.succeeds("statement 0 --cursor cursor --until 10").await["movements"], 4);

    // An earlier release's cursor cannot tell the sides of a fork apart, so its reader is asked.
    fs::write(stage.path("bare"), "5\n").unwrap();
    let refusal = stage.run("statement 0 --cursor bare --until 10").await;
    assert!(refusal.to_string().contains("`--from 5 --epoch 1`"), "{refusal}");
}

#[tokio::test]
async fn a_cursor_on_an_empty_lost_side_goes_back_for_the_payments_of_the_other() {
    let (stage, lost) = Stage::start().await;
    lost.pay(1).idle(9);
    stage.succeeds("statement 0 --cursor cursor --until 12").await;
    stage.serve(&lost.fork_at(4).pay(2).idle(3).hand_over_at(8, true).idle(9));
    assert_eq!(stage.succeeds("statement 0 --cursor cursor --until 15").await["movements"], 2);
}

#[tokio::test]
async fn a_cursor_that_is_cut_short_is_refused() {
    let (stage, _) = Stage::start().await;
    let cursor = page(&stage, Height(2)).await.unwrap().cursor();
    let text = cursor.to_string();
    assert_eq!(text.parse::<Cursor>().unwrap(), cursor);
    assert!(("0-2-".len()..text.len()).all(|end| text[..end].parse::<Cursor>().is_err()));
}

#[tokio::test]
async fn a_cursor_of_another_chain_is_refused_before_its_height_is_reached() {
    let (stage, _) = Stage::start().await;
    let mark = Mark::from(&page(&stage, Height(2)).await.unwrap().certified.header);
    let earlier = Genesis { name: "earlier".into(), ..stage.chain().genesis().clone() };
    let mark = Mark { height: Height(99), ..mark };
    let cursor = Cursor::after(&Chain::new(earlier).unwrap(), Epoch(0), mark);
    assert_eq!(page(&stage, cursor).await.unwrap_err().code(), "bad_cursor");
}

#[tokio::test]
async fn a_receipt_from_far_down_the_lost_side_of_an_unnoticed_fork_fails_offline() {
    for (has_archives, gives_up, code) in
        [(false, false, "forked"), (true, false, "forked"), (true, true, "given_up")]
    {
        let (stage, kept) = after_an_unnoticed_fork(gives_up).await;
        if has_archives {
            kept.give_paths();
        }
        let mut epochs = stage.succeeds("epochs").await;
        fs::write(stage.path("epochs"), epochs.to_string()).unwrap();
        stage.fails("verify lost.json --epochs epochs", code).await;
        assert_eq!(stage.succeeds("verify kept.json --epochs epochs").await["anchored"], true);

        let mut proof = epochs["ancestry"][0].as_str().unwrap().to_owned();
        proof.replace_range(200..208, "00000000");
        epochs["ancestry"][0] = proof.into();
        fs::write(stage.path("epochs"), epochs.to_string()).unwrap();
        stage.fails("verify kept.json --epochs epochs", "bad_epochs").await;
    }
}

/// Each side has paid in height 3, and the hand-over comes 600 heights later.
pub async fn after_an_unnoticed_fork(gives_up: bool) -> (Stage, Branch) {
    let (stage, lost) = Stage::start().await;
    lost.pay(1);
    stage.succeeds("nonce 0 1048576 --save lost.json").await;
    let kept = lost.fork_at(2).pay(2).idle(600);
    stage.serve(&kept);
    stage.succeeds("nonce 0 2097152 --save kept.json").await;
    kept.hand_over(gives_up);
    (stage, kept.idle(1))
}

#[tokio::test]
async fn such_a_receipt_is_not_anchored_if_no_validator_has_the_digest_of_its_height() {
    let (stage, kept) = after_an_unnoticed_fork(false).await;
    kept.prune_below(100);
    stage.fails("epochs --ancestry-from 3", "not_held").await;
    fs::write(stage.path("epochs"), stage.succeeds("epochs").await.to_string()).unwrap();
    let report = stage.run("verify lost.json --epochs epochs").await;
    assert_eq!(report["anchored"], false);
}
