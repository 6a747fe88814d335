//! Decrees and hand-overs, on a chain whose council is two out of three.
//!
//! Epoch 0 has validators 0 to 3, and ends at height 5. Epoch 1 has 0, 1, 2 and 5, and ends at
//! height 20. So the headers of the other kinds, at heights 7 and 8, can lie inside epoch 1.

use std::sync::Arc;

use tidewater_types::{
    Chain, Council, Digest, Epoch, Epochs, Genesis, HandOver, Kind, SecretKey, Wire,
};

use super::{Bytes, Forge, Place, frame, hash};

const FIRST_ORDERS: [(&str, &str); 2] = [("order.unseat", "01 03"), ("order.seat", "00 05")];
/// One of each kind. Each that brings in a key takes it from [`Forge::contributions`].
const ORDERS: [(&str, &str); 11] = [
    ("order.unseat", "01 02"),
    ("order.seat", "00 9601"),
    ("order.admit", "02 02"),
    ("order.rekey", "03 01"),
    ("order.remove", "04 00"),
    ("order.council", "05 01 01"),
    ("order.set", "06 02 0161 07 0162 08"),
    ("order.version", "07 64"),
    ("order.suspend", "08 01"),
    ("order.resume", "09 01"),
    ("order.list", "0a 03455552 02 00 e807"),
];

fn councillor_key(number: u8) -> SecretKey {
    SecretKey::from_seed([0xc0 ^ number; 32])
}

impl Forge<'_> {
    /// The same chain with a council, and its two true hand-overs.
    pub fn true_epochs(chain: &Chain) -> Epochs {
        let members = (0..3).map(|number| councillor_key(number).public()).collect();
        let council = Some(Council { threshold: 2, notice_s: 1, members });
        let founding = Genesis { council, ..chain.genesis().clone() };
        let mut epochs = Epochs::new(Arc::new(Chain::new(founding).unwrap()));
        for epoch in [Epoch(0), Epoch(1)] {
            let bytes = Forge::new(chain, &epochs, &mut |_, bytes| bytes).hand_over(epoch);
            epochs.push(HandOver::decode(&bytes.into()).unwrap()).unwrap();
        }
        epochs
    }

    /// The transactions of a batch that carries a decree.
    pub(super) fn lone_decree(&mut self) -> Bytes {
        let decree = [self.hex("tx.decree", "09"), self.decree(Epoch(1)).0].concat();
        let (before, after) = (self.hex("decree.before", ""), self.hex("decree.after", ""));
        let count = self.value("batch.count", 1 + before.len().min(1) + after.len().min(1));
        [count, before, decree, after].concat()
    }

    pub(super) fn hand_over(&mut self, epoch: Epoch) -> Bytes {
        let (decree, digest) = self.decree(epoch);
        let (height, timestamp, first_position, signers) = match epoch {
            Epoch(0) => (5, 900, 50, "00 01 02"),
            _ => (20, 2000, 200, "00 01 05"),
        };
        let chain = self.epoch(epoch);
        self.place = Place { chain, timestamp, first_position, decree: Some(digest), signers };
        [self.certified(height, [Digest::default(); 4]), decree].concat()
    }

    /// A header of epoch 1, for one who knows that it has ended.
    pub(super) fn ended(&mut self) -> Bytes {
        self.place = Place::inside(self.epoch(Epoch(1)), "00 05");
        self.certified(7, [Digest::default(); 4])
    }

    /// Replies of epoch 1 for one who knows only the genesis, between that epoch's two hand-overs.
    pub(super) fn crossing(&mut self) -> Bytes {
        let framed = |one: &HandOver| frame(&[&[4], &one.encode()[..]].concat());
        let [first, second] = [0, 1].map(|at| framed(&self.epochs.hand_overs()[at]));
        self.place = Place::inside(self.epoch(Epoch(1)), "00 05");
        let mut frames = |site, order| {
            let chosen = self.hex(site, order).into_iter().take(12);
            chosen
                .flat_map(|which| if which % 2 == 0 { &first } else { &second })
                .copied()
                .collect()
        };
        let (before, after): (Bytes, Bytes) =
            (frames("hand_overs.before", "00"), frames("hand_overs.after", "01"));
        [self.raw("frame.hand_over", &before), self.replies(), after].concat()
    }

    /// The decree that ends `epoch`, and its digest.
    fn decree(&mut self, epoch: Epoch) -> (Bytes, Digest) {
        let chain = self.epoch(Epoch(0)).id();
        let (link, orders) = match epoch {
            Epoch(0) => (chain, &FIRST_ORDERS[..]),
            _ => (self.epochs.hand_overs()[0].digest(), &ORDERS[..]),
        };
        let unsigned = [
            self.value("decree.chain", chain),
            self.value("decree.serial", epoch.0 + 1),
            self.value("decree.hand_over", link),
            self.value("decree.valid_until", 3000u64),
            self.list("decree.count", "decree.orders", orders),
            self.contributions(epoch),
        ]
        .concat();
        let digest = hash("tidewater/decree", &unsigned);
        let signers = self.hex("decree.signers", "00 02");
        let mut signatures = self.value("decree.signatures", signers.len());
        for signer in signers {
            let signed = councillor_key(signer).sign(Kind::Decree, self.epoch(Epoch(0)), digest);
            signatures.extend(self.raw("councillor.number", &[signer]));
            signatures.extend(self.value("councillor.signature", signed));
        }
        ([unsigned, signatures].concat(), digest)
    }

    /// Their own signatures are blank. Only the ledger checks those, and the council's covers them.
    fn contributions(&mut self, epoch: Epoch) -> Bytes {
        let roles = self.hex("decree.roles", if epoch == Epoch(0) { "00" } else { "00 01 01 02" });
        let mut bytes = self.value("contribution.count", roles.len());
        for (role, at) in roles.into_iter().zip((0..100).cycle()) {
            let seed = if epoch == Epoch(0) { 5 } else { 150 + at };
            bytes.push(role);
            if role == 0 {
                bytes.extend(self.value("contribution.address", "new.example:7400".to_owned()));
                bytes.extend(self.value("contribution.api", "https://new.example:7401".to_owned()));
            }
            bytes.extend(self.hex("contribution.use", "00"));
            bytes.extend(self.value("contribution.key", SecretKey::from_seed([seed; 32]).public()));
            bytes.extend(self.hex("contribution.name", "03 4e6577"));
            bytes.extend(self.hex("contribution.signature", "00*64"));
        }
        bytes
    }
}
