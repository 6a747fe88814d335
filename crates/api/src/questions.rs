//! Proved reads of an account by a venue of a private chain, each of which takes one commit.

use tidewater_types::{Answered, Question};
use tidewater_validator::Asker;
use tokio::time::timeout;

use super::party::Party;
use super::{Api, Refusal};

/// About what it takes to answer a question about one account, and about a page.
const ACCOUNT_WEIGHT: usize = 64;
const PAGE_WEIGHT: usize = 2 << 10;
/// Answers take the execution thread's time, which is scarcer than the API's. At this price one
/// party that asks every validator as fast as it may takes about 3% of that thread.
const PRICE_FOR_EACH_VALIDATOR: usize = 16;

impl Api {
    /// Has every validator answer a question, and gives the answer once it is certified.
    pub(super) async fn ask(&self, question: Question) -> Result<Answered, Refusal> {
        let weight = if question.kind.is_large() { PAGE_WEIGHT } else { ACCOUNT_WEIGHT };
        let price = PRICE_FOR_EACH_VALIDATOR * self.node.chain().latest().committee().size();
        self.quota.work(0, move || ((), weight * price)).await;
        let asker = match self.quota.party() {
            Party::Venue(venue) => Asker::Venue(venue),
            Party::Reader(venue) => Asker::Reader(venue),
            Party::Auditor(_) | Party::Validators | Party::Operator | Party::Stranger(_) => {
                Asker::Other
            }
        };
        let answer = self.node.ledger().answer(question);
        let answered = async {
            self.node.ask(asker, question).await?;
            let (height, answer, cover) = answer.await;
            self.node.recent().reached(height).await;
            let certified = self.height(height).await;
            let answered =
                certified.and_then(|certified| certified.answered(question, answer, cover));
            answered.ok_or_else(|| Refusal::not_ready("is catching up"))
        };
        let late = |_| {
            Err(Refusal::not_ready(
                "has had no question ordered in time, and a private chain proves no account without one",
            ))
        };
        timeout(self.timers.api_read, answered).await.unwrap_or_else(late)
    }
}
