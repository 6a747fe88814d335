//! The bounds on what other epochs' validators can cost us, and on what they may have.

use std::sync::Arc;

use tidewater_types::{Epoch, Epochs, Height, Order, Timestamp, ValidatorId};

use super::{Early, Links};
use crate::Query;
use crate::fixture::{config, hand_over, header};

const LEAVER: ValidatorId = ValidatorId(4);

#[test]
fn a_peer_that_floods_the_next_graph_pushes_out_only_its_own_messages() {
    let mut early = Early::default();
    early.add(ValidatorId(1), Epoch(1), b"vertex");
    early.add(ValidatorId(1), Epoch(2), b"later");
    for length in [0, 100, 100_000] {
        (0..20_000).for_each(|_| early.add(ValidatorId(2), Epoch(9), &vec![0; length]));
        assert!(early.bytes() < 1_200_000);
    }
    assert_eq!(early.take(Epoch(1)), [(ValidatorId(1), "vertex".into())]);
    assert_eq!(early.take(Epoch(2)), [(ValidatorId(1), "later".into())]);
    assert_eq!((early.take(Epoch(10)), early.bytes()), (vec![], 0));
}

#[test]
fn a_leaver_is_served_only_its_own_epoch_and_is_cut_off_after_an_hour() {
    let chain = config(5).chain;
    let mut epochs = Epochs::new(Arc::clone(&chain));
    epochs.push(hand_over(&chain, header(10, &"".into(), &[]), Order::Unseat(LEAVER))).unwrap();
    let mut links = Links::default();
    links.update(ValidatorId(0), (&epochs, None), Timestamp(3_599_999));
    assert!(links.roster.contains_key(&LEAVER));

    let heights = |from, count| Query::Heights { from: Height(from), count };
    for (asked, served) in [
        (heights(8, 100), heights(8, 3)),
        (heights(11, 1), heights(11, 0)),
        (Query::Checkpoint(Height(1)), heights(10, 0)),
        (Query::Ancestors(Height(11)), heights(10, 0)),
    ] {
        assert_eq!(links.permitted(LEAVER, asked), served);
        assert_eq!(links.permitted(ValidatorId(1), asked), asked);
    }
    let gone = links.update(ValidatorId(0), (&epochs, None), Timestamp(3_600_000));
    assert_eq!(gone, Some([LEAVER].into_iter().collect()));
}
