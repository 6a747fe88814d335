//! Following changes of committee, as a light client does: each hand-over that a validator shows is
//! verified, and the client then routes to the new members.
//!
//! Invariant: all that was concluded under one epoch's keys is in one [`View`], and is dropped with it.
//! A header that retired keys forged before the client knew better leaves no mark on later reads.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use tidewater_types::{Chain, Epochs, HandOver, Height, ProofError, ValidatorId};

use crate::certificates::Certificates;
use crate::link::Link;
use crate::{Client, Distance, Error, Options};

/// What a client knows while one epoch is the latest.
pub(crate) struct View {
    pub epochs: Arc<Epochs>,
    /// By validator. One that has left keeps its link, since a request to it may be under way.
    links: Vec<Option<Arc<Link>>>,
    pub certificates: Certificates,
    pub verified_height: AtomicU64,
}

impl View {
    /// A validator of the genesis whose URL cannot be called is an error, since the user can mend that.
    pub fn first(epochs: Epochs, options: &Options) -> Result<Self, Error> {
        let view = Self::new(epochs, None, options);
        let chain = view.epochs.latest().clone();
        let is_founder = |id: ValidatorId| id.index() < chain.genesis().validators.len();
        match chain.validators().find(|&(id, _)| is_founder(id) && view.link(id).is_none()) {
            Some((id, entry)) => Err(Error::BadUrl(id, entry.api.clone())),
            None => Ok(view),
        }
    }

    fn new(epochs: Epochs, before: Option<&Self>, options: &Options) -> Self {
        let chain = epochs.latest();
        let mut links = before.map_or(Vec::new(), |before| before.links.clone());
        links.resize(links.len().max(chain.committee().span()), None);
        let sat =
            |id| before.is_some_and(|it| it.epochs.latest().validator(id) == chain.validator(id));
        for (id, entry) in chain.validators().filter(|&(id, _)| !sat(id)) {
            let url = options.urls.get(&id).unwrap_or(&entry.api);
            let one_way = options.delays.get(id.index()).copied().unwrap_or_default();
            let distance = Distance { one_way, packets: options.packets };
            let outages = options.outages.get(id.index()).cloned();
            let link = Link::new(chain.clone(), id, url, options.prefer_bbr, distance, outages);
            links[id.index()] = link.map(Arc::new);
        }
        let last = epochs.hand_overs().last().map(HandOver::header);
        Self {
            links,
            certificates: Certificates::default(),
            verified_height: AtomicU64::new(last.map_or(0, |last| last.height.0)),
            epochs: Arc::new(epochs),
        }
    }

    pub fn link(&self, id: ValidatorId) -> Option<&Arc<Link>> {
        self.links.get(id.index())?.as_ref()
    }

    /// The height of the last hand-over, behind which no read of the state may go.
    pub fn last_hand_over(&self) -> Height {
        self.epochs.hand_overs().last().map(|last| last.header().height).unwrap_or_default()
    }
}

impl Client {
    /// The latest epoch that it knows. Ask again after any call, since that may have changed.
    pub fn chain(&self) -> Arc<Chain> {
        self.view().epochs.latest().clone()
    }

    /// Every epoch that it knows.
    pub fn epochs(&self) -> Arc<Epochs> {
        self.view().epochs.clone()
    }

    /// Verifies hand-overs from any source, in order, and follows those that are new.
    pub fn learn(&self, hand_overs: impl IntoIterator<Item = HandOver>) -> Result<(), ProofError> {
        let before = self.chain().epoch();
        let learnt = hand_overs.into_iter().try_for_each(|hand_over| self.learn_one(hand_over));
        if self.options().epochs_file.is_some()
            && self.chain().epoch() > before
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            // It is only a cache. Whoever must know that it was written calls `save_epochs`.
            let client = self.clone();
            runtime.spawn_blocking(move || client.save_epochs());
        }
        learnt
    }

    /// Brings [`Options::epochs_file`] up to date, which the client also tries at each change of epoch.
    /// Nothing is written until the hand-overs include [`Options::trusted`].
    pub fn save_epochs(&self) -> Result<(), Error> {
        match &self.options().epochs_file {
            Some(file) if self.has_trusted() => file.save(&self.epochs()),
            _ => Ok(()),
        }
    }

    fn learn_one(&self, hand_over: HandOver) -> Result<(), ProofError> {
        // Every reply of a cycle brings the same hand-over, and only the first pays for verifying it.
        let _learning = self.0.learning.lock().expect("no panic under the lock");
        let before = self.view();
        let mut epochs = Epochs::clone(&before.epochs);
        if !epochs.push(hand_over)? {
            return Ok(());
        }
        let (sat, sits) = (before.epochs.latest().committee(), epochs.latest().committee());
        let view = Arc::new(View::new(epochs, Some(&before), self.options()));
        // Under the ranking's lock, so that nobody sees one epoch's members with another's links.
        let mut ranking = self.ranking();
        ranking.seat(sits.set(), |_| rand::random());
        self.0.view.send_replace(view);
        drop(ranking);
        (sat.set() - sits.set()).iter().filter_map(|id| before.link(id)).for_each(|it| it.close());
        self.0.wakes_survey.notify_one();
        self.0.health_news.send_replace(());
        Ok(())
    }

    pub(crate) fn view(&self) -> Arc<View> {
        self.0.view.borrow().clone()
    }
}
