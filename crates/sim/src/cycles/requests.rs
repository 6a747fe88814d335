//! The venues' requests: what the client library's `survey` and `delivery` do, without sockets.

use std::time::Duration;

use tidewater_client::Fault;
use tidewater_client::pacing::Mark;
use tidewater_client::routing::{self, CHECK_TIMEOUT, Recipient, Setback};
use tidewater_types::ValidatorId;
use tidewater_types::api::{ApiError, Code};
use tidewater_validator::Watch;

use super::{Cycles, Turn};
use crate::agenda::{Agenda, Event};

/// How long a venue waits for a validator to take a part, and then for its answer.
const TAKEN_WITHIN: Duration = Duration::from_secs(5);
const ANSWERED_WITHIN: Duration = Duration::from_secs(10);

/// One part, on its way to one validator.
#[derive(Clone, Copy)]
pub(crate) struct Request {
    pub part: usize,
    pub to: ValidatorId,
    pub hold: Duration,
    /// Present if it only names the batches.
    pub watch: Option<Watch>,
    pub(super) mark: Mark,
    sent: Duration,
}

impl Request {
    fn is(&self, other: Self) -> bool {
        (self.to, self.sent) == (other.to, other.sent)
    }
}

/// How a request ends with no answer.
#[derive(Clone, Copy)]
pub(crate) enum Ending {
    /// The validator has no process.
    Refused,
    /// It has no room.
    Busy,
    /// It has not taken the request in time.
    TimedOut,
    /// It has waited as long as it was asked to, or has watched in vain.
    Pending,
    /// A batch was ordered, and took no position.
    Dropped,
}

/// One health check, on its way.
#[derive(Clone, Copy)]
pub(crate) struct Check {
    pub venue: usize,
    pub of: ValidatorId,
    sent: Duration,
}

impl Cycles {
    /// Starts the checks that a venue's ranking wants, and lets its parts see who is down.
    pub(super) fn survey(&mut self, number: usize, agenda: &mut Agenda) {
        let (venue, now) = (&mut self.venues[number], agenda.now());
        for of in venue.ranking.health.start_checks(self.origin + now).iter() {
            let check = Check { venue: number, of, sent: now };
            agenda.after(venue.delays[of.index()], Event::Venue(Turn::CheckArrives(check)));
        }
        let deadline = venue.ranking.health.deadline() - self.origin;
        if venue.surveys_at.is_none_or(|at| at <= now || deadline < at) {
            venue.surveys_at = Some(deadline);
            agenda.at(deadline, Event::Venue(Turn::Survey(number)));
        }
        venue.open.clone().into_iter().for_each(|part| self.poll(part, agenda));
    }

    /// A check has reached a machine, which has a process or not, and can be heard from `heard_from`.
    pub(crate) fn check_arrives(
        &self,
        check: Check,
        is_up: bool,
        heard_from: Duration,
        agenda: &mut Agenda,
    ) {
        let way = self.venues[check.venue].delays[check.of.index()];
        let (back, given_up) = (heard_from.max(agenda.now()) + way, check.sent + CHECK_TIMEOUT);
        agenda
            .at(back.min(given_up), Event::Venue(Turn::CheckEnds(check, is_up && back < given_up)));
    }

    pub(super) fn check_ends(&mut self, check: Check, is_answered: bool, agenda: &mut Agenda) {
        let health = &mut self.venues[check.venue].ranking.health;
        match is_answered {
            true => health.answered(check.of, agenda.now() - check.sent, true),
            false => health.unanswered(check.of),
        }
        self.survey_soon(check.venue, agenda);
    }

    /// A request has reached a machine that can be heard only from `heard_from`, which is to come.
    pub(crate) fn held_up(&self, request: Request, heard_from: Duration, agenda: &mut Agenda) {
        let (at, turn) = match request.sent + TAKEN_WITHIN {
            given_up if given_up < heard_from => (given_up, Turn::Ends(request, Ending::TimedOut)),
            _ => (heard_from, Turn::Reaches(request)),
        };
        agenda.at(at, Event::Venue(turn));
    }

    /// A validator has read a request, and the news starts back.
    pub(crate) fn acknowledge(&self, request: Request, agenda: &mut Agenda) {
        let way = self.venues[self.parts[request.part].venue].delays[request.to.index()];
        agenda.after(way, Event::Venue(Turn::Read(request)));
    }

    /// A validator has ended a request, and the news starts back.
    pub(crate) fn turn_away(&self, request: Request, ending: Ending, agenda: &mut Agenda) {
        let way = self.venues[self.parts[request.part].venue].delays[request.to.index()];
        agenda.after(way, Event::Venue(Turn::Ends(request, ending)));
    }

    /// Whether a request has neither ended nor been answered.
    pub(crate) fn is_open(&self, request: Request) -> bool {
        let part = &self.parts[request.part];
        !part.batches.is_empty() && part.requests.iter().any(|it| it.is(request))
    }

    /// A validator has stopped, and the requests that waited at it have failed.
    pub(crate) fn lose(&mut self, validator: ValidatorId, agenda: &mut Agenda) {
        for number in 0..self.venues.len() {
            // Its connection closes, whether or not a request is on it.
            let way = self.venues[number].delays[validator.index()];
            agenda.after(way, Event::Venue(Turn::Closes(number, validator)));
            for part in self.venues[number].open.clone() {
                self.parts[part].listening.remove(validator);
                let requests = self.parts[part].requests.iter().filter(|it| it.to == validator);
                requests.for_each(|&request| self.turn_away(request, Ending::Refused, agenda));
            }
        }
    }

    pub(super) fn closes(&mut self, venue: usize, validator: ValidatorId, agenda: &mut Agenda) {
        self.venues[venue].ranking.health.lost(validator);
        self.survey_soon(venue, agenda);
    }

    pub(super) fn ends(&mut self, request: Request, ending: Ending, agenda: &mut Agenda) {
        let (part, now) = (&mut self.parts[request.part], self.origin + agenda.now());
        let Some(place) = part.requests.iter().position(|it| it.is(request)) else { return };
        part.requests.remove(place);
        part.listening.remove(request.to);
        if matches!(ending, Ending::Pending) && request.watch.is_some() {
            let asked = part.recipients.overdue_at(request.to, now);
            if let Some(to) = asked.filter(|_| !part.batches.is_empty()) {
                self.send(request.part, to, agenda.now(), agenda);
            }
            return;
        }
        let (setback, fault) = match ending {
            Ending::Refused => (Setback::Failed, Some(Fault::Unreachable(String::new()))),
            Ending::Busy => (Setback::LetGo, Some(ApiError::new(Code::RetryLater, "").into())),
            Ending::TimedOut => (Setback::LetGo, Some(Fault::TimedOut)),
            Ending::Pending => (Setback::LetGo, None),
            Ending::Dropped => (Setback::Dropped, None),
        };
        fault
            .iter()
            .for_each(|fault| self.venues[part.venue].ranking.failed(request.to, fault, now));
        part.recipients.set_back(request.to, setback);
        let is_turned_away = matches!(ending, Ending::Busy | Ending::TimedOut);
        if is_turned_away && !part.batches.is_empty() && !part.recipients.is_held() {
            self.venues[part.venue].limits.crowded_out(now);
        }
        self.poll(request.part, agenda);
    }

    /// Sends a part to whoever its recipients now call for.
    pub(super) fn poll(&mut self, number: usize, agenda: &mut Agenda) {
        let (part, now) = (&mut self.parts[number], agenda.now());
        if part.batches.is_empty() {
            return;
        }
        let ranking = &self.venues[part.venue].ranking;
        let more = part.recipients.poll(ranking, self.origin + now);
        let deadline = part.recipients.deadline(ranking) - self.origin;
        if part.polls_at.replace(deadline) != Some(deadline) {
            agenda.at(deadline, Event::Venue(Turn::Poll(number)));
        }
        more.into_iter().for_each(|recipient| self.send(number, recipient, now, agenda));
    }

    pub(super) fn send(
        &mut self,
        number: usize,
        to: Recipient,
        mut sent: Duration,
        agenda: &mut Agenda,
    ) {
        let bytes = if to.watches { 0 } else { super::request_bytes(&self.parts[number].batches) };
        let (venue, part) = (self.parts[number].venue, &mut self.parts[number]);
        self.uploaded_bytes += bytes as u64;
        let mark = self.venues[venue].limits.mark(self.origin + sent);
        if !self.megabyte_takes.is_zero() && !to.watches {
            let busy_until = &mut self.venues[venue].uplink_busy_until;
            *busy_until = sent.max(*busy_until) + self.megabyte_takes.mul_f64(bytes as f64 / 1e6);
            sent = *busy_until;
        }
        let watch = to.watches.then(|| Watch::new(to.hold));
        let request = Request { part: number, to: to.validator, hold: to.hold, watch, mark, sent };
        part.requests.push(request);
        part.journey.sent.extend((!to.watches).then_some((sent, request.to)));
        self.venues[venue].ranking.health.sending(request.to, bytes);

        let trips = if self.is_warm { 1 } else { 2 * routing::flights(bytes) - 1 };
        let arrives = sent + trips * self.venues[venue].delays[request.to.index()];
        agenda.at(arrives, Event::Venue(Turn::Reaches(request)));
        agenda.at(arrives + ANSWERED_WITHIN, Event::Venue(Turn::Ends(request, Ending::Pending)));
        self.survey_soon(venue, agenda);
    }

    fn survey_soon(&mut self, number: usize, agenda: &mut Agenda) {
        if self.venues[number].surveys_at.replace(agenda.now()) != Some(agenda.now()) {
            agenda.at(agenda.now(), Event::Venue(Turn::Survey(number)));
        }
    }
}
