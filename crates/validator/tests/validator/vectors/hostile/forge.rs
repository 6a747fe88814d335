//! Builds each thing that a venue verifies, byte by byte, as one who has every key.
//!
//! Each piece passes through an edit under the name of its site, before it is hashed or signed. So
//! an edit deep inside is certified, and reaches checks that a false signature would hide, while an
//! edit at an outer site is what any liar on the way can do.

use curve25519_dalek::Scalar;
use curve25519_dalek::scalar::clamp_integer;
use sha2::{Digest as _, Sha512};
use tidewater_types::{Chain, Digest, Domain, Kind, SecretKey, Wire};

/// What every case is an answer to: these, and the batches that start at these nonces.
pub const ACCOUNT: u32 = 1045;
pub const VENUE: u16 = 1;
pub const NONCE: u64 = 11;
pub const FIRST_NONCES: [u64; 3] = [10, 30, 50];
pub const KINDS: [&str; 11] = [
    "batch",
    "header",
    "receipt",
    "account",
    "nonces",
    "committed",
    "unused",
    "answered",
    "expired",
    "replies",
    "record",
];

const DEADLINE_MS: u64 = 1000;
/// One of each kind, and each with the outcome of its place in [`OUTCOMES`].
const TRANSACTIONS: [(&str, &str); 9] = [
    ("tx.settle", "83542d31 00 02 0513 0614"),
    ("tx.sweep", "01 05 06 02"),
    ("tx.open", "02 01"),
    ("tx.mandate", "03 05 00 01"),
    ("tx.funder", "04 05 0106"),
    ("tx.noop", "05"),
    ("tx.cap", "06 05 00"),
    ("tx.room", "07 09 01 03"),
    ("tx.restrict", "08 05 02"),
];
const OUTCOMES: [(&str, &str); 9] = [
    ("outcome.drew", "03 01 050604"),
    ("outcome.swept", "02 07"),
    ("outcome.opened", "01 08"),
    ("outcome.failed_in", "04 03 05"),
    ("outcome.failed", "04 01"),
    ("outcome.ok", "00"),
    ("outcome.metered", "05 09"),
    ("outcome.room", "06 03"),
    ("outcome.last", "00"),
];

pub type Bytes = Vec<u8>;

pub struct Forge<'a> {
    pub chain: &'a Chain,
    pub edit: &'a mut dyn FnMut(&'static str, Bytes) -> Bytes,
}

impl Forge<'_> {
    pub fn build(&mut self, kind: &str) -> Bytes {
        let whole = match kind {
            "batch" => self.batch(FIRST_NONCES[0]).0,
            "header" => self.certified(7, [Digest::default(); 4]),
            "receipt" => self.receipt().concat(),
            "account" => self.account_read(),
            "nonces" => self.nonce_read().concat(),
            "committed" => [self.hex("lookup.tag", "00"), self.receipt().concat()].concat(),
            "unused" => [self.hex("lookup.tag", "01"), self.nonce_read().concat()].concat(),
            "answered" => [self.hex("answer.tag", "00"), self.receipt().concat()].concat(),
            "expired" => [self.hex("answer.tag", "02"), self.nonce_read().concat()].concat(),
            "replies" => self.replies(),
            "record" => self.record(),
            _ => unreachable!("there is no kind {kind}"),
        };
        (self.edit)("whole", whole)
    }

    /// The batch as its venue sent it, and its digest.
    pub fn true_batch(chain: &Chain, first_nonce: u64) -> (Bytes, Digest) {
        let forge = &mut Forge { chain, edit: &mut |_, bytes| bytes };
        let (bytes, digest, _) = forge.batch(first_nonce);
        (bytes, digest)
    }

    /// Its bytes, its digest and its signatures.
    fn batch(&mut self, first_nonce: u64) -> (Bytes, Digest, Bytes) {
        let cosigners = self.hex("batch.cosigners", "00 01 00");
        let part = [
            self.hex("part.cycle", "000000 dd*32"),
            self.value("part.spare", 0u64),
            self.hex("part.numbers", if cosigners.is_empty() { "00" } else { "01 07" }),
        ];
        let mut bytes = [
            self.value("batch.chain", self.chain.id()),
            self.hex("batch.mark", "8000"),
            self.value("batch.signing", 7u32),
            self.value("batch.venue", VENUE),
            self.value("batch.first_nonce", first_nonce),
            self.value("batch.deadline", Some((0u64, DEADLINE_MS))),
            self.hex("batch.after", "0109"),
            self.raw("batch.part", &part.concat()),
        ]
        .concat();
        bytes.extend(
            [&cosigners[..], &self.list("batch.count", "batch.txs", &TRANSACTIONS)].concat(),
        );
        let digest = hash("tidewater/batch-10", &bytes);
        let signers = if cosigners.is_empty() { &[0x81][..] } else { &[0x81, 0x80] };
        let sign =
            |&seed: &u8| SecretKey::from_seed([seed; 32]).sign(Kind::Batch, self.chain, digest).0;
        let signatures = signers.iter().flat_map(sign).collect();
        let signatures = (self.edit)("batch.signatures", signatures);
        ([bytes, signatures.clone()].concat(), digest, signatures)
    }

    /// The `roots` are those of the order, the results, the state and the resume point.
    fn certified(&mut self, height: u64, roots: [Digest; 4]) -> Bytes {
        let extension = [
            self.hex("extension.version", "00 0a"),
            self.hex("extension.epoch", "00"),
            self.hex("extension.setbacks", "00"),
            self.value("extension.history", Digest([2; 32])),
            self.hex("extension.checkpoint", "00"),
            self.hex("extension.ripening", "00*8"),
            self.value("extension.body", Digest([3; 32])),
        ];
        let extension = self.raw("header.extension", &extension.concat());
        let domain = if extension.is_empty() { "tidewater/header" } else { "tidewater/header-10" };
        let header = [
            extension.clone(),
            self.value("header.height", height),
            self.value("header.previous", Digest([1; 32])),
            self.value("header.timestamp", DEADLINE_MS + 1),
            self.value("header.first_position", 100u64),
            self.value("header.transactions", 9u64),
            self.raw("header.roots", roots.map(|root| root.0).as_flattened()),
        ]
        .concat();
        let depth = self.hex("certificate.depth", "00").first().map_or(0, |depth| depth % 80);
        let (mut signed, mut descendants) = (hash(domain, &header), vec![depth]);
        for _ in 0..depth {
            let link = self.value("descendant.previous", signed);
            let descendant = [&extension[..], &[9], &link, &[0; 3 + 4 * 32]].concat();
            signed = hash(domain, &descendant);
            descendants.extend(descendant);
        }
        let signers = self.hex("certificate.signers", "00 02");
        let mut signatures = self.value("certificate.count", signers.len());
        for signer in signers {
            signatures.extend(
                [self.value("signature.signer", u16::from(signer)), self.signature(signer, signed)]
                    .concat(),
            );
        }
        self.raw("certified", &[header, descendants, signatures].concat())
    }

    /// Form 1 is odd and good by ZIP-215, as a liar may sign. Form 2 is a true one made false.
    fn signature(&mut self, signer: u8, digest: Digest) -> Bytes {
        let key = SecretKey::from_seed([signer; 32]);
        let mut signature = key.sign(Kind::Header, self.chain, digest).0;
        let (r, s) = signature.split_at_mut(32);
        match self.hex("signature.form", "00")[..] {
            [1] => {
                // The neutral point, with `y` written as `p + 1`.
                r.copy_from_slice(&unhex("ee ff*30 7f"));
                let kind = b"\x10tidewater/header";
                let message = [&kind[..], &self.chain.id().0, &[0; 8], &digest.0].concat();
                let challenge =
                    Sha512::digest([r, &key.public().to_bytes()[..], &message].concat());
                let secret = clamp_integer(Sha512::digest([signer; 32])[..32].try_into().unwrap());
                let challenge = Scalar::from_bytes_mod_order_wide(&challenge.into());
                s.copy_from_slice((challenge * Scalar::from_bytes_mod_order(secret)).as_bytes());
            }
            [2] => {
                // Adds the group's order, which is one more than -1.
                let mut carry = 1;
                for (byte, add) in s.iter_mut().zip((-Scalar::ONE).to_bytes()) {
                    let sum = u16::from(*byte) + u16::from(add) + carry;
                    (*byte, carry) = (sum as u8, sum >> 8);
                }
            }
            _ => {}
        }
        self.raw("signature", &signature)
    }

    fn result(&mut self, batch: Digest) -> Bytes {
        let parts = [
            self.value("result.batch", batch),
            self.value("result.venue", VENUE),
            self.value("result.first_nonce", FIRST_NONCES[0]),
            self.value("result.spare", 0u64),
            self.hex("result.numbers", "01 0007"),
            self.value("result.first_position", 100u64),
            self.list("result.count", "result.outcomes", &OUTCOMES),
        ];
        parts.concat()
    }

    /// Its certified header, and the rest.
    fn receipt(&mut self) -> [Bytes; 2] {
        let result = self.result(Self::true_batch(self.chain, FIRST_NONCES[0]).1);
        let (sides, siblings) =
            (self.hex("path.sides", "02"), self.hex("path.siblings", "aa*32 bb*32"));
        let mut bits = sides.iter().flat_map(|byte| (0..7).map(move |bit| byte >> bit & 1 == 1));
        let root = siblings.chunks(32).fold(hash("tidewater/result", &result), |node, sibling| {
            let pair =
                if bits.next() == Some(true) { [sibling, &node.0] } else { [&node.0, sibling] };
            hash("tidewater/merkle-node", &pair.concat())
        });
        let count = self.value("path.count", siblings.len() / 32);
        let none = Digest::default();
        [self.certified(7, [none, root, none, none]), [result, sides, count, siblings].concat()]
    }

    fn account_read(&mut self) -> Bytes {
        let balances = self.hex("account.balances", "00*40 e803 00*86");
        let leaf = hash("tidewater/state-balances", &balances);
        let (balance_path, balance_root) =
            self.climb("account.balance_path", leaf, ACCOUNT / 16, 14);
        let profile = [
            self.hex("profile.count", "8008"),
            self.hex("profile.asset", "01"),
            self.hex("profile.keeper", "01"),
            self.hex("profile.funder", "0105"),
            self.hex("profile.mandates", "02 0180"),
            self.hex("profile.restriction", "01"),
            self.hex("profile.metering", "01 00 01 0009"),
        ];
        let page = self.raw("account.page", &[&[1], &profile.concat()[..]].concat());
        let leaf = hash("tidewater/state-profiles", &page);
        let (page_path, page_root) = self.climb("account.page_path", leaf, ACCOUNT / 1024, 11);
        let [certified, summary] = self.summary([balance_root, page_root, Digest::default()]);
        let leaves = [vec![1], balances, balance_path, page, page_path].concat();
        [certified, summary, self.raw("account.leaves", &leaves)].concat()
    }

    /// Its certified header, and the rest.
    fn nonce_read(&mut self) -> [Bytes; 2] {
        let leaf = [
            self.hex("nonces.opened", "03"),
            self.hex("nonces.runs", "02 0009 1e1f"),
            self.hex("nonces.open", "01 00 dd*32"),
        ]
        .concat();
        let (path, root) =
            self.climb("nonces.path", hash("tidewater/state-venue", &leaf), VENUE.into(), 8);
        let [certified, summary] = self.summary([Digest::default(), Digest::default(), root]);
        [certified, [summary, leaf, path].concat()]
    }

    /// The certified header of a state with these roots, and its summary.
    fn summary(&mut self, roots: [Digest; 3]) -> [Bytes; 2] {
        let summary = [
            self.value("summary.accounts", 2000u64 + (1 << 32)),
            self.raw("summary.roots", roots.map(|root| root.0).as_flattened()),
            self.value("summary.council", Digest([3; 32])),
        ];
        let summary = self.raw("summary", &summary.concat());
        let none = Digest::default();
        [self.certified(8, [none, none, hash("tidewater/state", &summary), none]), summary]
    }

    /// A path in a state tree, and the root that it gives.
    fn climb(
        &mut self,
        site: &'static str,
        leaf: Digest,
        index: u32,
        depth: usize,
    ) -> (Bytes, Digest) {
        let path = self.raw(site, &vec![0xcc; 3 * 32 * depth]);
        let (mut node, mut index) = (leaf, index as usize);
        for siblings in path.as_chunks::<96>().0 {
            let (left, right) = siblings.split_at(32 * (index % 4));
            (node, index) =
                (hash("tidewater/state-node", &[left, &node.0, right].concat()), index / 4);
        }
        ([(path.len() / 32).encode().to_vec(), path].concat(), node)
    }

    /// A receipt for the first batch, a proof of expiry for the second, and a drop for the third.
    fn replies(&mut self) -> Bytes {
        let ([first_header, receipt], [second_header, proof]) = (self.receipt(), self.nonce_read());
        let receipt = [self.hex("reply.receipt", "01 00 07"), receipt].concat();
        let expiry = [self.hex("reply.expired", "02 01 08"), proof].concat();
        let dropped = self.hex("reply.not_final", "03 02 01 02");
        let first_header = frame(&[vec![0], first_header].concat());
        let frames = [
            self.raw("frame.header", &first_header),
            self.raw("frame.receipt", &frame(&receipt)),
            frame(&[vec![0], second_header].concat()),
            self.raw("frame.expired", &frame(&expiry)),
            // Nothing, unless it is edited to 1.
            if self.hex("frame.header_again", "00") == [1] { first_header } else { Vec::new() },
            self.raw("frame.not_final", &frame(&dropped)),
        ];
        frames.concat()
    }

    /// A height that ordered two batches, of which the second committed.
    fn record(&mut self) -> Bytes {
        let (dropped, dropped_digest) = Self::true_batch(self.chain, FIRST_NONCES[1]);
        let dropped_signatures = dropped[dropped.len() - 128..].to_vec();
        let (batch, digest, signatures) = self.batch(FIRST_NONCES[0]);
        let order = [&dropped_digest.0[..], &dropped_signatures, &digest.0, &signatures].concat();
        let (result, resume) = (self.result(digest), self.hex("record.resume", "0102"));
        let leaf = hash("tidewater/result", &result);
        let (results, root) = match self.hex("record.results", "01")[..] {
            [0] => (vec![0], Digest::default()),
            [2] => (
                [&[2], &result[..], &result].concat(),
                hash("tidewater/merkle-node", &leaf.0.repeat(2)),
            ),
            _ => ([vec![1], result].concat(), leaf),
        };
        let roots = [
            hash("tidewater/order", &order),
            root,
            Digest::default(),
            hash("tidewater/resume", &resume),
        ];
        let batches = self.value("record.batches", vec![dropped, batch]);
        [self.certified(7, roots), resume.encode().to_vec(), batches, results].concat()
    }

    fn list(
        &mut self,
        count: &'static str,
        whole: &'static str,
        items: &[(&'static str, &str)],
    ) -> Bytes {
        let mut bytes = self.value(count, items.len());
        items.iter().for_each(|(site, item)| bytes.extend(self.hex(site, item)));
        (self.edit)(whole, bytes)
    }

    fn value(&mut self, site: &'static str, value: impl Wire) -> Bytes {
        self.raw(site, &value.encode())
    }

    fn hex(&mut self, site: &'static str, text: &str) -> Bytes {
        (self.edit)(site, unhex(text))
    }

    fn raw(&mut self, site: &'static str, bytes: &[u8]) -> Bytes {
        (self.edit)(site, bytes.to_vec())
    }
}

/// Reads words of hexadecimal. `00*3` is `000000`.
pub fn unhex(text: &str) -> Bytes {
    let word = |word: &str| {
        let (digits, times) = word.split_once('*').unwrap_or((word, "1"));
        hex::decode(digits).unwrap().repeat(times.parse().unwrap())
    };
    text.split_whitespace().flat_map(word).collect()
}

fn hash(domain: &'static str, bytes: &[u8]) -> Digest {
    Domain::new(domain).hash(bytes)
}

fn frame(bytes: &[u8]) -> Bytes {
    [&(bytes.len() as u32).to_le_bytes(), bytes].concat()
}
