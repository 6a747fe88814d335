//! A batch as the ledger reads it: decoded, and without its references.
//!
//! Decoded, a transaction can take 24 times its bytes, so this lasts only while it is executed.

use crate::batch::CHECKED;
use crate::instruction::take_reference;
use crate::{
    Batch, DecodeError, MAX_POSTINGS, Posting, Reader, Signers, Transaction, TransactionRef,
    VenueId,
};

/// A batch's transactions, decoded.
#[derive(Debug, Default)]
pub struct Unpacked {
    signers: Signers,
    transactions: Vec<Spanned>,
    postings: Vec<Posting>,
    has_amendments: bool,
}

impl Batch {
    /// Decodes all the transactions, for execution.
    pub fn unpack(&self) -> Unpacked {
        let (signers, mut reader) = self.open();
        let mut postings = Vec::with_capacity(self.posting_count());
        let mut transactions = Vec::with_capacity(self.count());
        for _ in 0..self.count() {
            transactions.push(take_transaction(&mut reader, &mut postings).expect(CHECKED));
        }
        let has_amendments = transactions.iter().any(Transaction::is_amendment);
        Unpacked { signers, transactions, postings, has_amendments }
    }

    /// The memory that [`Batch::unpack`] takes.
    pub fn unpacked_bytes(&self) -> usize {
        size_of::<Unpacked>()
            + (self.signature_count() - 1) * size_of::<VenueId>()
            + self.count() * size_of::<Spanned>()
            + self.posting_count() * size_of::<Posting>()
    }
}

impl Unpacked {
    /// Who signed them.
    #[inline]
    pub fn signers(&self) -> &Signers {
        &self.signers
    }

    /// How many there are.
    #[inline]
    pub fn count(&self) -> usize {
        self.transactions.len()
    }

    /// The transaction at `index`, which is below [`Unpacked::count`].
    #[inline]
    pub fn transaction(&self, index: usize) -> TransactionRef<'_> {
        view(&self.transactions[index], &self.postings)
    }

    /// The transactions, in order.
    pub fn transactions(&self) -> impl ExactSizeIterator<Item = TransactionRef<'_>> {
        self.transactions.iter().map(|transaction| view(transaction, &self.postings))
    }

    /// Whether any transaction [is an amendment](Transaction::is_amendment).
    pub fn has_amendments(&self) -> bool {
        self.has_amendments
    }
}

/// A `settle` holds a span of its batch's postings, so that a batch takes two allocations.
type Spanned = Transaction<(u32, u32)>;

/// Reads one transaction, passing over its reference, and adds its postings to `postings`.
#[inline(always)]
pub(crate) fn take_transaction(
    reader: &mut Reader<'_>,
    postings: &mut Vec<Posting>,
) -> Result<Spanned, DecodeError> {
    take_reference(reader)?;
    Transaction::take_with(reader, |reader| {
        let start = postings.len() as u32;
        for _ in 0..reader.length(MAX_POSTINGS, "number of postings")? {
            postings.push(Posting { account: reader.take()?, delta: reader.take()? });
        }
        Ok((start, postings.len() as u32))
    })
}

#[inline]
pub(crate) fn view<'a>(transaction: &Spanned, postings: &'a [Posting]) -> TransactionRef<'a> {
    transaction.map_postings(|&(start, end)| &postings[start as usize..end as usize])
}
