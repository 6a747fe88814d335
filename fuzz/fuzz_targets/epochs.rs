//! Pages of hand-overs, and reads of the council's state, in binary and in JSON. Only the truth may
//! verify.

#![no_main]

use tidewater_fuzz::epochs::STORY;
use tidewater_fuzz::{decode, decode_beyond, parse};
use tidewater_types::api::{CouncilRead, EpochsPage};
use tidewater_types::{Epoch, Epochs};

/// What `tidewater_types::wire` allows for the bounded lists of the council's state.
const COUNCIL_BYTES: usize = 4 << 20;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let truth = &STORY.epochs;
    if let Some(page) = decode::<EpochsPage>(input).or_else(|| parse(input)) {
        let mut epochs = Epochs::new(truth.chain(Epoch(0)).unwrap().clone());
        for hand_over in page.hand_overs {
            let _ = epochs.push(hand_over);
            assert!(truth.includes(epochs.digest()));
            assert_eq!(epochs.latest().charter(), truth.chain(epochs.epoch()).unwrap().charter());
        }
    }
    if let Some(read) = decode_beyond::<CouncilRead>(COUNCIL_BYTES, input).or_else(|| parse(input))
    {
        // A forger with retired keys could certify any state, so nothing about one may panic.
        let _ = read.proof.state.after(&read.certified.header);
        STORY.decrees.iter().take(2).for_each(|decree| drop(read.proof.state.check_orders(decree)));
        let true_read =
            STORY.reads.iter().find(|one| one.certified.header == read.certified.header);
        if let (Ok(_), Some(true_read)) = (read.verify_path(), true_read) {
            assert_eq!(read.proof, true_read.proof);
        }
    }
});
