//! Shows the checks what honest validators send.

use bytes::Bytes;
use tidewater_types::{ValidatorId, ValidatorSet, Wire};
use tidewater_validator::{Message, SignedVertex};

use super::World;
use super::epochs::round_in;
use crate::judge::{Promise, Verdict};
use crate::network::HostId;

impl World<'_> {
    /// Takes a message to one peer, or to all.
    pub(super) fn overhear(
        &mut self,
        host: HostId,
        to: Option<ValidatorId>,
        message: &Bytes,
    ) -> Verdict {
        let message = &Message::open(message).1;
        tracing::trace!(?to, "sends {:.400}", format!("{:?}", Message::decode(message)));
        if !self.hosts[host].is_honest() {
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
    fn vertices_in(&mut self, host: HostId, message: &Message) -> Vec<SignedVertex> {
        let process = self.process(host);
        let (chain, mut vertices) = (&process.chain, SignedVertex::all_in(message, process.salt));
        if chain.online().is_some() {
            let seats = ValidatorSet::below(chain.committee().size());
            vertices.retain(|vertex| seats.contains(vertex.slot.author));
            for SignedVertex { slot, .. } in &mut vertices {
                (slot.round, slot.author) =
                    (round_in(chain.epoch(), slot.round), chain.number_of(slot.author));
            }
        }
        vertices
    }

    /// Shows the judge whatever the validator says in its own name.
    fn judge_signed(&mut self, host: HostId, message: &Message) -> Verdict {
        let id = self.hosts[host].id;
        if let Message::Signature(signature) = message {
            return self.judge.signed_header(id, signature);
        }
        for vertex in self.vertices_in(host, message).iter().filter(|it| it.slot.author == id) {
            if vertex.is_new {
                self.judge.forgetful.remove(id);
            }
            self.judge.sent_vertex(vertex)?;
        }
        Ok(())
    }

    fn follow_requests(&mut self, from: ValidatorId, to: ValidatorId, message: &Message) {
        match message {
            Message::Fetch(_) | Message::FetchParcels(_) => {
                self.fetches.push(self.agenda.now());
                self.asked(from, to);
            }
            Message::Request(_) | Message::Challenge(_) => self.asked(from, to),
            // These go unasked.
            Message::Signature(_)
            | Message::Proposal(_)
            | Message::Parcel(_)
            | Message::Relay(_)
            | Message::StopRelays
            | Message::AskTwins(_)
            | Message::Endorsed(_)
            | Message::Words(_)
            | Message::Proofs(_) => {}
            // These answer no request that is followed here.
            Message::AskTime(_) | Message::Time { .. } => {}
            Message::AskCertificate | Message::Certificate(_) | Message::Witness(_) => {}
            Message::HandOver(_) | Message::AskHandOver(_) | Message::HandingOver(_) => {}
            _ => self.refusals.answered((to, from)),
        }
    }
}
