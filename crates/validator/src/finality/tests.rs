//! Which heights are checkpointed, how history is sliced, and when reads open.

use tidewater_consensus::Load;
use tidewater_ledger::State;
use tidewater_types::{Chain, Header, Outline, Position, Wire};

use super::*;
use crate::fixture::{batch, config, header, record, resume};

#[test]
fn a_checkpoint_is_due_when_the_height_the_position_or_the_load_passes_a_multiple() {
    let chain = config(4).chain;
    let (heights, positions) =
        (chain.protocol().checkpoint_heights, chain.protocol().checkpoint_transactions);
    let is_due = |height, (first, transactions), (before, of_last_height): (u64, u64)| {
        let resume = resume(&chain, Load { of_last_height, total: before + of_last_height });
        let (empty, first_position) = (header(height, &resume, &[]), Position(first));
        is_checkpoint(&Header { first_position, transactions, ..empty }, &resume, &chain)
    };
    let around = |at: u64| [(at - 900, 899), (at - 900, 900), (at, 900)];
    let (only_the_second, some) = ([false, true, false], (1000, 1000));
    let by_height = [2 * heights - 1, 2 * heights, 2 * heights + 1];
    assert_eq!(by_height.map(|height| is_due(height, some, some)), only_the_second);
    assert_eq!(around(3 * positions).map(|span| is_due(1, span, some)), only_the_second);
    assert_eq!(around(3 * 128 * positions).map(|span| is_due(1, some, span)), only_the_second);
    assert!(!is_due(1, some, around(3 * positions)[1]));
}

#[test]
fn a_header_names_the_last_checkpoint_that_is_ripe_and_leads_back_to_the_one_before() {
    for every in [1, 3, 64, 100] {
        let mut genesis = config(4).chain.genesis().clone();
        genesis.protocol.checkpoint_heights = every;
        let (state, chain) = (State::genesis(&genesis), Chain::new(genesis).unwrap());
        let mut execution = Execution::new(chain.into(), 1, state, None);
        for height in 1..300 {
            let header = execution.execute(Default::default(), Vec::new(), Bytes::new()).header;
            let last_due_by = |height: Height| Height(height.0 - height.0 % every);
            assert_eq!(header.checkpoint(), last_due_by(Height(height) - RIPE_AFTER));
            assert_eq!(header.previous_checkpoint(), last_due_by(Height(height) - 1));
        }
    }
}

#[test]
fn a_header_commits_to_each_chunk_of_its_record() {
    let chain = config(4).chain;
    let mut execution = Execution::new(chain.clone(), 1, State::genesis(chain.genesis()), None);
    let batches = vec![batch(&chain, 0, 11_000), batch(&chain, 1, 11_000)];
    let Computed { header, resume, batches, executed } =
        execution.execute(Default::default(), batches, Bytes::from("resume"));
    let certified = crate::fixture::certify(&chain, header);
    let record = HeightRecord { certified, resume, batches, results: executed.results };
    let body = record.encode().slice(record.certified.encode().len()..);
    let outline = Outline::of(&body);
    assert_eq!(header.extension.unwrap().body, outline.digest());
    let second = &body[Outline::CHUNK_BYTES..][..Outline::CHUNK_BYTES];
    assert!(outline.has(1, second) && !outline.has(0, second) && !outline.has(1, &second[1..]));
}

/// Heights from 1 upwards, and no checkpoint.
struct Logged(Vec<Arc<HeightRecord>>);

impl History for Logged {
    fn height(&self, height: Height) -> Option<Arc<HeightRecord>> {
        self.0.get(height.0 as usize - 1).cloned()
    }

    fn checkpoint(&self) -> Option<(Arc<HeightRecord>, Bytes)> {
        None
    }

    fn latest(&self) -> Option<Arc<CertifiedHeader>> {
        self.0.last().map(|record| record.certified.clone())
    }

    fn piece(&self, _: Height, _: u32) -> Option<Bytes> {
        None
    }
}

#[test]
fn an_answer_has_the_heights_that_fit_a_slice_or_else_one_alone() {
    let chain = config(4).chain;
    let wide = batch(&chain, 0, 11_000);
    let height =
        |(height, batches)| record(&chain, height, &Bytes::new(), &vec![wide.clone(); batches]);
    let log = Logged((1..).zip([7, 7, 20, 1]).map(height).map(Arc::new).collect());
    let sizes = Vec::from_iter(log.0.iter().map(|record| record.encode().len()));
    let served = |from, offset| {
        let query = Query::Heights { from: Height(from), count: 9 };
        match Message::decode(&serve(Request { id: 0, query, offset }, &log)) {
            Ok(Message::Reply { total, bytes, .. }) => (total as usize, bytes.len()),
            other => panic!("{other:?}"),
        }
    };
    assert_eq!(served(1, 0), (sizes[0] + sizes[1], sizes[0] + sizes[1]));
    assert_eq!(served(3, 0), (sizes[2], SLICE_BYTES));
    assert_eq!(served(3, SLICE_BYTES as u64), (sizes[2], sizes[2] - SLICE_BYTES));
    assert_eq!(served(3, u64::MAX), (sizes[2], 0));
    assert_eq!(served(5, 0), (0, 0));
}

#[test]
fn reads_open_with_the_first_height_that_says_so_and_stay_open() {
    let chain = config(4).chain;
    let mut execution = Execution::new(chain.clone(), 1, State::genesis(chain.genesis()), None);
    let read_at = [false, true, false].map(|opens_reads| {
        let (timestamp, batches, resume) = Default::default();
        execution.run(Job(Task::Execute { timestamp, batches, resume, opens_reads }));
        execution.read(|_| ()).map(|(height, ())| height.0)
    });
    assert_eq!(read_at, [None, Some(2), Some(3)]);
}

#[test]
fn a_replay_that_does_not_end_as_its_header_says_halts() {
    let chain = config(4).chain;
    let start = || Execution::new(chain.clone(), 1, State::genesis(chain.genesis()), None);
    let batches = vec![batch(&chain, 0, 2), batch(&chain, 1, 2)];
    let Computed { header, executed, .. } =
        start().execute(Timestamp(0), batches.clone(), Bytes::new());
    let replay = |header, results| {
        let (certified, resume) = (crate::fixture::certify(&chain, header), Bytes::new());
        let (mut execution, batches) = (start(), batches.clone());
        let replayed = execution.replay(&HeightRecord { certified, resume, batches, results });
        let halt = replayed.and_then(|()| execution.settle()).err();
        halt.map(|halt| halt.part).ok_or(execution.transactions())
    };
    let (other, results) = (header.order, || executed.results.clone());
    assert_eq!(replay(header, results()), Err(2));
    assert_eq!(replay(Header { previous: other, ..header }, results()), Ok("previous header"));
    assert_eq!(replay(header, Vec::new()), Ok("list of results"));
    assert_eq!(replay(Header { state: other, ..header }, results()), Ok("state root"));
}
