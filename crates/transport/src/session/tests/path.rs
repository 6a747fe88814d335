//! Two sessions and the network between them, in made-up time that moves a millisecond at a step.

use std::collections::BTreeMap;

use super::*;

pub const ONE_WAY_MS: u64 = 50;

/// What becomes of a packet: how many milliseconds each copy of it takes. None means that it is lost.
type Weather = Box<dyn FnMut(Crossing) -> Vec<u64>>;

#[derive(Clone, Copy)]
pub struct Crossing {
    pub from: usize,
    /// How many packets that side sent before this one.
    pub count: u64,
    pub at_ms: u64,
    pub len: usize,
}

pub struct Pair {
    pub ends: [Session; 2],
    pub weather: Weather,
    pub now_ms: u64,
    pub sent: [u64; 2],
    /// What each end was delivered, and when.
    pub got: [Vec<(u64, Bytes)>; 2],
    start: Instant,
    /// By time of arrival, receiver, packet and copy.
    on_the_way: BTreeMap<(u64, usize, u64, usize), Vec<u8>>,
}

pub fn session(me: u8, now: Instant) -> Session {
    Session::new(ValidatorId(me.into()), 150, Key::new(&[me; 32]), Key::new(&[1 - me; 32]), now)
}

impl Pair {
    /// A pair that has learnt its round trip, and has been quiet since.
    pub fn warm() -> Self {
        let start = Instant::now();
        let mut pair = Self {
            ends: [0, 1].map(|me| session(me, start)),
            weather: Box::new(|_| vec![ONE_WAY_MS]),
            now_ms: 0,
            sent: [0; 2],
            got: Default::default(),
            start,
            on_the_way: BTreeMap::new(),
        };
        for from in [0, 1].repeat(20) {
            pair.send(from, 1, Lane::Control);
            pair.run(4 * ONE_WAY_MS);
        }
        pair.forget();
        pair
    }

    /// Counts time and packets from zero again.
    pub fn forget(&mut self) {
        assert!(self.on_the_way.is_empty());
        (self.start, self.now_ms) = (self.now(), 0);
        (self.sent, self.got) = Default::default();
    }

    pub fn now(&self) -> Instant {
        self.start + Duration::from_millis(self.now_ms)
    }

    /// Loses those of end 0's packets that `lose` picks.
    pub fn lose(&mut self, mut lose: impl FnMut(u64) -> bool + 'static) {
        self.weather = Box::new(
            move |Crossing { from, count, .. }| {
                if from == 0 && lose(count) { vec![] } else { vec![ONE_WAY_MS] }
            },
        );
    }

    pub fn send(&mut self, from: usize, len: usize, lane: Lane) {
        self.ends[from].push(vec![7; len].into(), lane);
    }

    /// When end 1 got each message, and its length.
    pub fn arrivals(&self) -> Vec<(u64, usize)> {
        self.got[1].iter().map(|(at_ms, message)| (*at_ms, message.len())).collect()
    }

    pub fn run(&mut self, ms: u64) {
        for _ in 0..ms {
            while let Some(entry) = self.on_the_way.first_entry()
                && entry.key().0 <= self.now_ms
            {
                let ((_, to, ..), packet) = entry.remove_entry();
                self.arrive(to, packet);
            }
            (0..2).for_each(|from| self.flush(from));
            self.now_ms += 1;
        }
    }

    fn arrive(&mut self, to: usize, mut packet: Vec<u8>) {
        let (head, now) = (Head::of(&packet).unwrap(), self.now());
        let mut deliver = |message| self.got[to].push((self.now_ms, message));
        self.ends[to].read(head, &mut packet, now, &mut deliver).unwrap();
        if self.ends[to].owes_ack() {
            self.flush(to);
        }
    }

    /// Writes only when the session says that something is due, as the mesh does.
    fn flush(&mut self, from: usize) {
        let now = self.now();
        loop {
            let (end, mut packet) = (&mut self.ends[from], Vec::new());
            let is_due = end.due(now).is_some_and(|due| due <= now);
            if !(is_due && end.write_express(&mut packet, now) || end.write_bulk(&mut packet, now))
            {
                return assert!(end.due(now).is_none_or(|due| due > now), "the mesh would spin");
            }
            let (count, at_ms) = (self.sent[from], self.now_ms);
            self.sent[from] += 1;
            let crossing = Crossing { from, count, at_ms, len: packet.len() };
            for (copy, ms) in (self.weather)(crossing).iter().enumerate() {
                self.on_the_way.insert((at_ms + ms, 1 - from, count, copy), packet.clone());
            }
        }
    }
}
