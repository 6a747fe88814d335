//! A batch is ordered beside `f` liars that acknowledge nothing, however far `f` honest validators are.

use crate::scene::{DAY, Scene};

fn beside_liars_and_far_validators(size: u16, far_ms: u64) -> Scene {
    let mut it = Scene::new(size);
    it.lie(0, 0);
    it.abstain();
    it.start(0..size);
    it.pays_within(3000);
    it.far(2 * it.quorum - size..it.quorum, far_ms);
    it.run(2 * far_ms);
    it
}

fn payments_and_drafts_settle(size: u16, far_ms: u64) {
    let mut it = beside_liars_and_far_validators(size, far_ms);
    for batch in [it.payment(), it.draft(DAY)] {
        it.submit(0, &batch);
        let settles = (0..20).any(|_| {
            it.run(far_ms);
            it.has_settled(&batch)
        });
        assert!(settles, "at {size}, {far_ms} ms away");
    }
}

#[test]
fn batches_settle_at_every_size_although_f_validators_are_15_s_away() {
    (4..=10).for_each(|size| payments_and_drafts_settle(size, 15_000));
}

#[test]
fn batches_settle_although_f_validators_are_a_minute_away() {
    payments_and_drafts_settle(4, 60_000);
}
