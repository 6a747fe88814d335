//! An archive anchors any height of an ended epoch without reading all those above it.

use tidewater_store::{Disk, PageRoots};
use tidewater_types::{AncestryProof, Height, HistoryPage, Paging};

use crate::network::Network;

#[test]
fn an_archive_gives_the_path_of_an_old_height_and_mends_its_roots_after_damage() {
    let mut network = Network::of(4, 0);
    let first = *network.pay(0, 0).header();
    (1..).find(|nonce| network.pay(0, *nonce).height() > Height(5 * HistoryPage::HEIGHTS + 20));
    network.stop_all();
    let mut proposal = network.draft(&[0, 1, 2], true).unwrap();
    network.enact(&mut proposal, &[0, 1, 2]);
    network.apply(0, &proposal).unwrap();
    let (base, reader) = (proposal.plan().base, network.open(0).unwrap().reader);
    let paging = Paging::of(&network.chain, &base).unwrap();

    for _ in 0..2 {
        assert_eq!(reader.history_page(paging, 0, |_| 1), (None, 0));
        let mut roots = PageRoots::new(reader.clone());
        (0..paging.count()).for_each(|_| roots.step().unwrap());
        for number in 0..paging.count() {
            let (page, heights_read) = reader.history_page(paging, number, |_| 1);
            assert_eq!(paging.verify(number, &page.unwrap()), Ok(()));
            assert!(heights_read <= 2 * HistoryPage::HEIGHTS);
        }
        // One heavy height must not be charged for each of the page's.
        let cost_of = |it: &tidewater_types::HeightRecord| u64::from(it.height() == first.height);
        assert_eq!(reader.history_page(paging, 0, cost_of).1, 1);
        let path =
            reader.history_page(paging, 0, |_| 1).0.unwrap().path_of(first.height.0 as usize - 1);
        assert!(AncestryProof::Path(path).joins(&first, &base));
        network.disk(0).open("page-roots").unwrap().write_at(50, &[7; 100]).unwrap();
    }
}
