//! The repair of a fork keeps the side that was chosen, and the history that both sides share.

use std::sync::Arc;

use tidewater_hand_over::{Consent, Proposal, Refusal};
use tidewater_types::{Height, HeightRecord, Preview};

use crate::network::{Network, code};

struct Fork {
    /// Validator 0 is of the lost side, and the others of the kept one.
    network: Network,
    /// The last payment that both sides have.
    shared: Arc<HeightRecord>,
    /// The kept side's next payment, which is over 256 heights below its last height.
    kept: Arc<HeightRecord>,
}

fn long_fork() -> Fork {
    let [(lost, ..), (mut network, shared, kept)] = [(1, 150), (2, 400)].map(|(nonce, last)| {
        let mut network = Network::of(4, Preview::NONE, 0);
        let shared = network.pay(0, 0);
        network.run_ms(2000);
        let own = network.pay(0, nonce);
        assert!(network.runs_until(60_000, |it| it.highest() > Height(last)));
        network.stop_all();
        (network, shared, own)
    });
    network.disks[0] = lost.disk(0).clone();
    Fork { network, shared, kept }
}

#[test]
fn a_chosen_height_is_never_taken_from_the_side_that_was_not_listed_first() {
    let Fork { mut network, kept, .. } = long_fork();
    let height = Some(kept.height());
    assert_eq!(code(network.draft_at(height, &[1, 0, 2, 3], true)), "bad_report");

    let mut draft = tidewater_hand_over::Draft::new(&network.chain, height, true);
    draft.add(network.seat(1).report_up_to(height, [0; 32]).unwrap()).unwrap();
    [0, 2, 3].into_iter().for_each(|id| draft.add(network.report(id).unwrap()).unwrap());
    assert_eq!(draft.finish().unwrap().plan().base, *kept.header());
}

#[test]
fn an_archive_on_the_lost_side_keeps_the_history_that_both_sides_share() {
    let Fork { mut network, shared, kept } = long_fork();
    let mut proposal = network.draft(&[1, 2, 3], true).unwrap();
    network.enact(&mut proposal, &[1, 2, 3]);
    let (archive, base) = (network.disk(0).copy(), *proposal.heights.last().unwrap());

    let mut apply = |proposal: Option<&Proposal>, asks_a_peer: bool, shared_to| {
        network.disks[0] = archive.copy();
        let consent = Consent { shared_to, ..Consent::default() };
        let ask = |header: &_| network.seat(1).joins(header, &base).filter(|_| asks_a_peer);
        let applied =
            network.seat(0).apply(proposal, consent, [0; 32], ask, || Ok::<_, Refusal>(()));
        applied.map(|_| {
            let reader = network.open(0).unwrap().reader;
            assert_eq!(reader.height(shared.height()).unwrap().header(), shared.header());
            assert_eq!(reader.height(kept.height()), None);
        })
    };
    assert_eq!(code(apply(Some(&proposal), false, None)), "ok");
    assert_eq!(code(apply(None, true, None)), "ok");
    assert_eq!(code(apply(None, false, None)), "side_unknown");
    assert_eq!(code(apply(None, false, Some(shared.height()))), "ok");
}
