//! Decodes the messages that honest validators send, for the checks that need them. No other part
//! of the simulator looks inside a message.

use bytes::Bytes;
use tidewater_types::{ValidatorId, Wire};
use tidewater_validator::{Hinted, Message};

use super::World;
use crate::judge::{Promise, Verdict};
use crate::network::HostId;
use crate::tally::Count;

impl World<'_> {
    /// Takes a message to one peer, or to all.
    pub(super) fn overhear(
        &mut self,
        host: HostId,
        to: Option<ValidatorId>,
        message: &Bytes,
    ) -> Verdict {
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
        self.judge_signed(host, &message)
    }

    /// Counts what shows that an attack on the bound on history has struck.
    fn count_cargo(&mut self, to: Option<ValidatorId>, message: &Message) {
        let is_traitor = |id| self.plan.traitors.contains_key(&id);
        match message {
            Message::Words(words) => {
                let vouches = words.vouches.iter().filter(|it| is_traitor(it.slot.author));
                self.tally.add(Count::VouchesForTraitors, vouches.count() as u64);
            }
            Message::Fetched(answer) if !to.is_some_and(is_traitor) => {
                for Hinted { vertex, .. } in
                    answer.iter().filter(|it| is_traitor(it.vertex.author()))
                {
                    self.tally.add(Count::CargoBytes, vertex.footprint_bytes() as u64);
                    let seen = self.gauges.cargo.entry(vertex.slot()).or_default();
                    let is_new_twin = seen.insert(vertex.digest()) && seen.len() > 1;
                    self.tally.add(Count::CargoTwins, is_new_twin.into());
                }
            }
            _ => {}
        }
    }

    /// Shows the judge whatever the validator says in its own name.
    fn judge_signed(&mut self, host: HostId, message: &Message) -> Verdict {
        let (id, salt) = (self.hosts[host].id, self.process(host).salt);
        match message {
            Message::Proposal(hinted) | Message::Answer { mine: Some(hinted), .. } => {
                self.judge.sent_vertex(&hinted.vertex, hinted.vertex.salt() == salt)
            }
            Message::Relay(hinted) if hinted.vertex.author() == id => {
                self.judge.sent_vertex(&hinted.vertex, false)
            }
            Message::Fetched(vertices) => {
                let mut own = vertices.iter().filter(|hinted| hinted.vertex.author() == id);
                own.try_for_each(|hinted| self.judge.sent_vertex(&hinted.vertex, false))
            }
            Message::Signature(signature) => self.judge.signed_header(id, signature),
            _ => Ok(()),
        }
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
            Message::AskTime | Message::Time { .. } => {}
            Message::AskCertificate | Message::Certificate(_) | Message::Witness(_) => {}
            _ => self.refusals.answered((to, from)),
        }
    }
}
