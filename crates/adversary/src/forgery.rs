//! False headers, results, heights and batches, each as close to passing as one key can make it.

use std::cell::RefCell;
use std::sync::Arc;

use bytes::Bytes;
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_types::{
    Batch, BatchResult, BatchTerms, Certificate, CertifiedHeader, Digest, Failure, Header, Height,
    HeightRecord, Kind, Nonce, Outcome, Transaction, VenueId,
};
use tidewater_validator::{Config, History, Request, serve};

/// A certificate for a header that no honest validator signed. Each kind fails a different check.
pub(super) fn certify(
    header: Header,
    liar: &Config,
    random: &mut impl Rng,
) -> Arc<CertifiedHeader> {
    let committee = liar.chain.committee();
    let signature = liar.key.sign(Kind::Header, &liar.chain, header.digest());
    let signers = match random.random_range(0..3) {
        0 => vec![liar.id],
        1 => vec![liar.id; committee.one_honest()],
        _ => committee.members().take(committee.one_honest()).collect(),
    };
    let signatures = signers.into_iter().map(|signer| (signer, signature)).collect();
    let certificate = Certificate { descendants: Vec::new(), signatures };
    Arc::new(CertifiedHeader { header, certificate })
}

/// Changes one bit. Accomplices all change the same one, so that their false signatures add up.
pub(super) fn digest(mut digest: Digest) -> Digest {
    digest.0[0] ^= 1;
    digest
}

/// Turns the first transaction's success into failure, or its failure into success.
pub(super) fn result(result: &mut BatchResult) {
    let flip = |(index, outcome)| match outcome {
        _ if index > 0 => outcome,
        Outcome::Failed(_) => Outcome::Ok,
        _ => Outcome::Failed(Failure::NotAuthorised(Default::default())),
    };
    result.outcomes = result.outcomes.iter().enumerate().map(flip).collect();
}

/// Alters a height: under its true certificate, or under a header that is made to fit.
pub(super) fn height(
    mut record: HeightRecord,
    liar: &Config,
    random: &mut impl Rng,
) -> HeightRecord {
    match (random.random_range(0..3), record.results.first_mut()) {
        (0, Some(first)) => result(first),
        (1, Some(_)) => drop(record.batches.pop()),
        _ => record.resume = spoil(&record.resume, random),
    }
    if random.random() {
        let header = Header {
            order: Batch::order_digest(&record.batches),
            results: HeightRecord::results_tree(&record.results).root(),
            resume: Header::resume_digest(&record.resume),
            ..*record.header()
        };
        record.certified = certify(header, liar, random);
    }
    record
}

/// The bytes of a batch that no venue of this chain signed.
pub(super) fn batch(liar: &Config, random: &mut impl Rng) -> Bytes {
    let mut terms = BatchTerms {
        chain: liar.chain.id(),
        venue: VenueId(0),
        first_nonce: Nonce(random.random::<u32>().into()),
        deadline: None,
        after: None,
    };
    let kind = random.random_range(0..4);
    match kind {
        0 => terms.chain = digest(terms.chain),
        1 => terms.venue = VenueId(u16::MAX),
        _ => {}
    }
    let open = Transaction::Open { asset: Default::default() };
    let forged = Batch::sign(&liar.chain, &liar.key, terms, &[open]).expect("it is well-formed");
    let cut = if kind == 2 { random.random_range(1..forged.bytes().len()) } else { 0 };
    forged.bytes().slice(..forged.bytes().len() - cut)
}

/// The same bytes, but for one bit.
pub(super) fn spoil(bytes: &[u8], random: &mut impl Rng) -> Bytes {
    let mut bytes = bytes.to_vec();
    let at = random.random_range(0..bytes.len().max(1));
    if let Some(byte) = bytes.get_mut(at) {
        *byte ^= 1;
    }
    bytes.into()
}

/// The answer to a request for history, with most of it altered.
pub(super) fn answer(
    request: Request,
    history: &dyn History,
    liar: &Config,
    random: &mut impl Rng,
) -> Vec<Bytes> {
    serve(request, &Doctored { history, liar, random: RefCell::new(ChaCha8Rng::from_rng(random)) })
}

/// The liar's true history, altered on its way out.
struct Doctored<'a> {
    history: &'a dyn History,
    liar: &'a Config,
    random: RefCell<ChaCha8Rng>,
}

impl Doctored<'_> {
    fn alter(&self, record: Arc<HeightRecord>) -> Arc<HeightRecord> {
        let random = &mut *self.random.borrow_mut();
        Arc::new(height(Arc::unwrap_or_clone(record), self.liar, random))
    }
}

impl History for Doctored<'_> {
    /// Some are left true, so that a false one may hide in the middle of an answer.
    fn height(&self, height: Height) -> Option<Arc<HeightRecord>> {
        let record = self.history.height(height)?;
        let spared = self.random.borrow_mut().random_ratio(1, 4);
        Some(if spared { record } else { self.alter(record) })
    }

    /// Some are left true, so that it is asked for the pieces.
    fn checkpoint(&self, height: Height) -> Option<(Arc<HeightRecord>, Bytes)> {
        let (record, manifest) = self.history.checkpoint(height)?;
        let kind = self.random.borrow_mut().random_range(0..3);
        Some(match kind {
            0 => (self.alter(record), manifest),
            1 => (record, spoil(&manifest, &mut *self.random.borrow_mut())),
            _ => (record, manifest),
        })
    }

    fn piece(&self, height: Height, index: u32) -> Option<Bytes> {
        let piece = self.history.piece(height, index)?;
        Some(spoil(&piece, &mut *self.random.borrow_mut()))
    }
}
