//! Liars can neither escape shunning nor have an honest validator shunned.

use tidewater_validator::Message;

use crate::network::{Network, plain};

#[test]
fn a_confession_from_the_far_future_buys_no_immunity() {
    let mut network = Network::of(4);
    (0..3).for_each(|id| network.start(id));
    // Validator 3 sends no vertices, and is shunned for that too, so look at the sentence itself.
    let sentenced = |network: &Network| network.status(0).peers[3].sentenced;
    let confession = network.vertex(u64::MAX, 3, 0, &[]);
    network.say(3, 0, Message::Evidence { first: confession, second: None });
    network.run_ms(100);
    assert!(sentenced(&network));
    network.run_ms(62_000);
    assert!(!sentenced(&network));

    let round = network.status(0).round.0;
    let [first, second] = [0, 1].map(|twin| network.vertex(round, 3, twin, &[]));
    network.say(1, 0, Message::Evidence { first, second: Some(second) });
    network.run_ms(100);
    assert!(sentenced(&network));
}

#[test]
fn a_relay_that_comes_with_the_authors_own_copy_is_no_sign_of_withholding() {
    let (liar, author, judge) = (0, 2, 3);
    let mut network = Network::of(4);
    let first = network.round(1, 0..3, &[]);
    let second = network.round(2, 0..3, &first);
    network.start_holding(judge, &[]);
    network.run_ms(2000);
    // Being asked for these parents makes the liar's relays welcome.
    network.say(liar, judge, Message::Proposal(plain(&second[0])));
    network.run_ms(100);

    for vertex in [&first[2], &second[2]] {
        network.say(author, judge, Message::Proposal(plain(vertex)));
        network.say(liar, judge, Message::Relay(plain(vertex)));
        network.run_ms(100);
    }
    assert!(!network.shuns(judge, author.into()));
}
