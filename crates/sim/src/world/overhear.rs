//! Shows the checks what honest validators send. What a message signs comes from one hook,
//! [`SignedVertex`], so the judge is the same for every ordering core.

use bytes::Bytes;
use tidewater_types::{ValidatorId, ValidatorSet, Wire};
use tidewater_validator::{Message, Phase, SignedVertex, Start};

use super::World;
use super::epochs::round_in;
use crate::judge::{Promise, Verdict};
use crate::network::HostId;
use crate::tally::{Count, convicts};

impl World<'_> {
    /// Takes a message to one peer, or to all.
    pub(super) fn overhear(
        &mut self,
        host: HostId,
        to: Option<ValidatorId>,
        message: &Bytes,
    ) -> Verdict {
        let (tag, message) = &Message::open(message);
        tracing::trace!(?to, "sends {:.400}", format!("{:?}", Message::decode(message)));
        if !self.hosts[host].is_honest() {
            if self.plan.protocol.preview.core
                && *tag == Message::tag_in(&self.process(host).chain)
                && let Ok(message) = Message::decode(message)
            {
                let vertices = self.vertices_in(host, &message, Start::default());
                vertices.iter().for_each(|vertex| _ = self.judge.reached(vertex.slot));
            }
            return Ok(());
        }
        let nonsense =
            |error| Promise::NoHalt.broken(format!("host {host} sends nonsense: {error}"));
        let message = Message::decode(message).map_err(nonsense)?;
        let id = self.hosts[host].id;
        if let Some(peer) = to {
            self.follow_requests(id, peer, &message);
        }
        if let Message::Parcel(parcel) = &message
            && self.network.dark_until(host) <= self.agenda.now()
        {
            let batches = parcel.batches().unwrap_or_default();
            self.gauges.carried(id, &batches);
            self.cycles.carried(id, &batches, self.agenda.now());
        }
        self.count_cargo(to, &message);
        self.judge_closing(host, &message)?;
        self.judge_signed(host, &message)
    }

    /// The vertices in a host's message, with numbers in place of seats, and the judge's rounds.
    fn vertices_in(&mut self, host: HostId, message: &Message, start: Start) -> Vec<SignedVertex> {
        let (chain, mut vertices) =
            (&self.process(host).chain, SignedVertex::all_in(message, start));
        if chain.online().is_some() {
            let seats = ValidatorSet::below(chain.committee().size());
            vertices.retain(|vertex| seats.contains(vertex.slot.author));
            for SignedVertex { slot, parents, .. } in &mut vertices {
                (slot.round, slot.author) =
                    (round_in(chain.epoch(), slot.round), chain.number_of(slot.author));
                *parents = (*parents & seats).iter().map(|seat| chain.number_of(seat)).collect();
            }
        }
        vertices
    }

    /// Shows the judge whatever the validator says in its own name.
    fn judge_signed(&mut self, host: HostId, message: &Message) -> Verdict {
        let (id, start) = (self.hosts[host].id, self.process(host).start);
        if let Message::Signature(signature) = message {
            return self.judge.signed_header(id, signature);
        }
        for vertex in
            self.vertices_in(host, message, start).iter().filter(|it| it.slot.author == id)
        {
            // The next core signs again before it may vote again, and counts among the `f` until then.
            if vertex.is_new
                && self.judge.forgetful.contains(id)
                && !(self.plan.protocol.preview.core
                    && self.process(host).validator.status().phase != Phase::Running)
            {
                self.judge.forgetful.remove(id);
            }
            self.judge.sent_vertex(vertex)?;
            // One that was signed just before a crash may first be sent after it, and is not new.
            let is_news = self.judge.reached(vertex.slot);
            if is_news && vertex.is_new && self.plan.protocol.preview.core {
                self.judge_parents(host, vertex)?;
            }
        }
        Ok(())
    }

    /// The next core lets a vertex cite less than a quorum, so that no round waits for a fetch.
    fn judge_parents(&mut self, host: HostId, vertex: &SignedVertex) -> Verdict {
        self.tally.add(Count::Vertices, 1);
        if self.judge.is_quorum(vertex.slot.round, vertex.parents) {
            return Ok(());
        }
        let held = vertex.parents | convicts(&self.process(host).validator.status());
        self.tally
            .add(Count::ThinVertices, (!self.judge.is_quorum(vertex.slot.round, held)).into());
        self.judge.held(vertex.slot, held)
    }

    fn follow_requests(&mut self, from: ValidatorId, to: ValidatorId, message: &Message) {
        match message {
            Message::Fetch(_) | Message::FetchParcels(_) | Message::AskRepair(_) => {
                self.fetches.push(self.agenda.now());
                self.asked(from, to);
            }
            Message::Request(_) | Message::Challenge(_) => self.asked(from, to),
            // These go unasked.
            Message::Signature(_)
            | Message::Proposal(_)
            | Message::Parcel(_)
            | Message::Piece(_)
            | Message::Relay(_)
            | Message::StopRelays
            | Message::AskTwins(_)
            | Message::Endorsed(_)
            | Message::Words(_)
            | Message::Proofs(_) => {}
            // The next core does its own asking, which its own tests follow.
            Message::CoreVertex(_) | Message::Core(_) | Message::CoreBulk(_) => {}
            // These answer no request that is followed here.
            Message::AskTime(_) | Message::Time { .. } => {}
            Message::AskCertificate | Message::Certificate(_) | Message::Witness(_) => {}
            Message::HandOver(_) | Message::AskHandOver(_) | Message::HandingOver(_) => {}
            _ => self.refusals.answered((to, from)),
        }
    }
}
