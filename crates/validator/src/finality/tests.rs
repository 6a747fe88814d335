//! Which heights are checkpointed, what a reply holds, and when reads open.

use tidewater_ledger::{Restore, State};
use tidewater_types::{AccountRange, AssetId, Chain, Header, Outline, VenueId, Wire};

use super::*;
use crate::fixture::{batch, config, record};

/// One validator has run every height, and the other starts from the first checkpoint.
#[test]
fn a_large_state_passes_checkpoints_over_and_so_does_one_that_was_restored() {
    let mut genesis = config(4).chain.genesis().clone();
    let (asset, venue, mandates, funder) = (AssetId(0), VenueId(0), None, None);
    genesis.accounts =
        vec![AccountRange { count: 8_000_000, asset, venue, balance: 1, mandates, funder }];
    let (state, chain) = (State::genesis(&genesis), Arc::new(Chain::new(genesis).unwrap()));
    let every = chain.protocol().checkpoint_heights;
    let mut execution = Execution::new(chain.clone(), 1, state, None);
    let next = |it: &mut Execution| it.execute(Default::default(), Vec::new(), Bytes::new()).header;
    let first =
        std::iter::repeat_with(|| next(&mut execution)).find(Header::is_checkpoint).unwrap();
    assert_eq!(first.height, Height(2 * every));

    let mut state = execution.into_state();
    let mut restore =
        Restore::of_checkpoint(&chain, &first, &state.begin_checkpoint(&first)).unwrap();
    std::iter::from_fn(|| state.next_piece()).for_each(|(at, it)| restore.add(at, &it).unwrap());
    let certified = crate::fixture::certify(&chain, first);
    let record = HeightRecord { certified, resume: Bytes::new(), batches: vec![], results: vec![] };
    let [mut ran, mut restored] = [state, restore.finish().unwrap()]
        .map(|state| Execution::new(chain.clone(), 1, state, Some(&record)));
    for height in 2 * every + 1..=4 * every {
        let header = next(&mut ran);
        assert_eq!((header, header.is_checkpoint()), (next(&mut restored), height == 4 * every));
    }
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
    let Computed { header, resume, batches, executed, .. } =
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

    fn checkpoint(&self, _: Height) -> Option<(Arc<HeightRecord>, Bytes)> {
        None
    }

    fn piece(&self, _: Height, _: u32) -> Option<Bytes> {
        None
    }
}

#[test]
fn a_reply_answers_what_fits_its_room_and_is_never_longer_than_it_cost() {
    let chain = config(4).chain;
    let wide = batch(&chain, 0, 11_000);
    let height =
        |(height, batches)| record(&chain, height, &Bytes::new(), &vec![wide.clone(); batches]);
    let log = Logged((1..).zip([7, 7, 70, 70]).map(height).map(Arc::new).collect());
    let answered = |room, chunks: &[Chunk]| {
        let request = Request { id: u64::MAX, named: Height(0), room, chunks: chunks.to_vec() };
        let (cost, replies) = (request.cost(), serve(request, &log));
        assert!(replies.iter().map(Bytes::len).sum::<usize>() <= cost);
        replies.iter().fold(0, |answered, bytes| {
            let Ok(Message::Reply(reply)) = Message::decode(bytes) else {
                panic!("it is no reply")
            };
            assert!(bytes.len() <= crate::MAX_MESSAGE_BYTES && reply.skipped == answered);
            answered + reply.answers.len()
        })
    };
    let records = [1, 2, 3, 4, 5, 6].map(|height| Chunk::Item(Item::Record(Height(height))));
    assert_eq!(
        [0, 1, 1 << 20, Request::FULL_ROOM, usize::MAX].map(|room| answered(room, &records)),
        [0, 1, 2, 3, 4]
    );
    assert_eq!(answered(1 << 20, &records[4..]), 2);
    let body = Vec::from_iter((0..70).map(|index| Chunk::Body(Height(3), index)));
    assert_eq!(answered(usize::MAX, &body), 30);
    // Each of these has a long height read, for an answer of one byte.
    let beyond = [3, 4].map(|height| Chunk::Body(Height(height), u32::MAX)).repeat(100);
    assert_eq!(answered(usize::MAX, &beyond), 2);
}

#[test]
fn reads_open_with_the_first_height_that_says_so_and_stay_open() {
    let chain = config(4).chain;
    let mut execution = Execution::new(chain.clone(), 1, State::genesis(chain.genesis()), None);
    let read_at = [false, true, false].map(|opens_reads| {
        let (time, batches, resume, certified) = Default::default();
        execution.run(Job(Task::Execute {
            time,
            batches,
            doubts: Default::default(),
            resume,
            opens_reads,
            certified,
        }));
        execution.read(|_| ()).map(|(height, ())| height.0)
    });
    assert_eq!(read_at, [None, Some(2), Some(3)]);
    let earlier = [1, 2, 3].map(|height| execution.read_at(Height(height), |_| ()).is_some());
    assert_eq!(earlier, [false, true, true]);
    assert!(execution.read_stale(Height(1), |_| ()).is_some());
}

#[test]
fn a_replay_that_does_not_end_as_its_header_says_halts() {
    let chain = config(4).chain;
    let start = || Execution::new(chain.clone(), 1, State::genesis(chain.genesis()), None);
    let batches = vec![batch(&chain, 0, 2), batch(&chain, 1, 2)];
    let Computed { header, executed, .. } =
        start().execute(Time::default(), batches.clone(), Bytes::new());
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
