//! Pages, confirmations, the council and cursors. Nothing but the truth may verify.

#![no_main]

use tidewater_client::Cursor;
use tidewater_fuzz::council::STORY;
use tidewater_fuzz::decode;
use tidewater_fuzz::world::WORLD;
use tidewater_types::api::{Canvass, Confirmation, CouncilRead};
use tidewater_types::state::PagesProof;
use tidewater_types::{Digest, HistoryPage, Paging, ValidatorId};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (chain, last) = (&WORLD.chain, WORLD.last().header());
    if let Some(page) = decode::<HistoryPage>(input)
        && Paging::of(chain, last).unwrap().verify(0, &page).is_ok()
    {
        assert_eq!(page.digests, WORLD.history_page().digests);
    }
    if let Some(proof) = decode::<PagesProof>(input) {
        assert!(proof.verify(last.state, &[0]).is_err() || proof == WORLD.pages);
        _ = proof.verify(proof.summary.root(), &[0, 1, u32::MAX]);
    }
    if let Some(confirmation) = decode::<Confirmation>(input) {
        assert!(!confirmation.confirms(chain, ValidatorId(0), Digest([1; 32])));
        _ = chain.afresh().follow_all(&confirmation.hand_overs);
    }
    if let Some(canvass) = decode::<Canvass>(input) {
        assert!(!canvass.confirms(chain, Digest([1; 32])));
    }
    if let Some(read) = decode::<CouncilRead>(input)
        && read.verify_path().is_ok()
        && let Some(step) = STORY.iter().find(|step| step.root == read.certified.header.state)
    {
        assert_eq!(read.proof, step.proof);
    }
    if let Ok(Ok(cursor)) = str::from_utf8(input).map(str::parse::<Cursor>) {
        assert_eq!(cursor.to_string().parse().ok(), Some(cursor));
    }
});
