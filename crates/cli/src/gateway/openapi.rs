//! `/openapi.json`: each route, with the types that its handler reads and writes.

use schemars::JsonSchema;
use serde_json::{Map, Value, json};
use tidewater_api::{Document, Operation};
use tidewater_types::AccountId;

use super::guard::OPEN_PATHS;
use super::reply::Refusal;
use super::{cycles, events, health, lookups, reads, trades};
use crate::venue::cosign::review::Review;
use crate::venue::paid::Standing;
use crate::venue::read::AccountReport;
use crate::venue::receipt::ReceiptFile;
use crate::venue::submit::{Fate, Report};
use crate::venue::{accounts, ids, reopen};

const LINES: &str = "JSON Lines: an `Instruction` on each line";

/// The venue's own number for a cycle or a trade, below its ceiling, such as 270104_00017.
#[derive(JsonSchema)]
#[expect(dead_code, reason = "it only describes")]
struct Id(#[schemars(pattern("^[0-9]+(_[0-9]+)*$"))] String);

/// What a refusal may have beside its `error`.
#[derive(JsonSchema)]
#[serde(untagged)]
#[expect(dead_code, reason = "it only describes")]
enum Lost {
    Cycle(Report),
    Trade(Fate),
}

pub fn describe() -> Value {
    let mut document = Document::default();
    add_cycles(&mut document);
    add_trades(&mut document);
    add_reopening(&mut document);
    add_reads(&mut document);
    add_lookups(&mut document);
    let mut description = document.finish(
        "Tidewater gateway",
        "One venue's client. It verifies all that it returns, and any request may be repeated. \
         With a read key, each route that needs the journal answers 403 `read_only`.",
    );
    description["security"] = json!([{"token": []}]);
    description["components"]["securitySchemes"]["token"] =
        json!({"type": "http", "scheme": "bearer"});
    for path in OPEN_PATHS {
        description["paths"][path]["get"]["security"] = json!([]);
    }
    description
}

fn route<'a>(it: &'a mut Document, route: &str, name: &str, summary: &str) -> Operation<'a> {
    let mut operation = it.route(route, name, summary);
    if route.contains("{id}") {
        operation = operation.path::<Id>("id");
    }
    operation.answers::<Refusal<Lost>>("default", "An error with a code that will not change")
}

fn add_cycles(it: &mut Document) {
    route(it, "PUT /cycles/{id}", "settle", "Settles a cycle at most once for its id, and waits")
        .query::<cycles::Manner>(&["net", "in_parts", "unordered", "not_after"])
        .takes_bytes(LINES, true)
        .gives::<Report>("Every batch committed. Some transactions may have failed.");
    route(it, "GET /cycles/{id}", "look_up", "What has been paid under an id, by any machine")
        .gives::<Standing>("The id has been signed for or used");
    route(it, "DELETE /cycles/{id}", "withdraw", "Ends an id, so that nothing more can be paid")
        .gives::<Standing>("What had been paid, which stays paid");
    route(it, "GET /cycles/{id}/receipts", "receipts", "The receipt of each batch of an id")
        .gives::<Vec<ReceiptFile>>("Each member is a file for `tidewater verify`");
    route(it, "GET /cycles", "unfinished", "The ids that this gateway has signed for")
        .gives::<cycles::Unfinished>("Those that have no answer");
}

fn add_trades(it: &mut Document) {
    route(it, "PUT /trades/{id}/draft", "draft", "Signs a batch that other venues must sign too")
        .query::<trades::Offer>(&["cosigners", "valid_for"])
        .takes_bytes(LINES, true)
        .gives_bytes("The draft");
    route(it, "POST /drafts/review", "review", "What signing a draft would agree to")
        .takes_bytes("A draft", true)
        .gives::<Review>("The verified draft");
    route(it, "PUT /trades/{id}/signature", "cosign", "Co-signs a draft that names this id")
        .query::<trades::Agreement>(&["agree", "max_valid_for", "allow_after", "allow_renewal"])
        .takes_bytes("A draft", true)
        .gives_bytes("The draft with this venue's signature");
    route(it, "PUT /trades/{id}", "conclude", "Sends a fully signed draft, or waits for it")
        .query::<trades::Ending>(&["allow_renewal"])
        .takes_bytes("The draft with the others' signatures", false)
        .gives::<Fate>("The trade committed. Its transactions may have failed.");
}

fn add_reopening(it: &mut Document) {
    route(it, "GET /rights", "rights", "The venue's mandates, limits and pledges")
        .gives::<reopen::Report>("Its rights, and whether it is on hold");
    route(it, "PUT /reopenings/{id}", "reopen", "Lifts the hold that follows a restart")
        .query::<super::reopening::Overruling>(&["overrule"])
        .takes_bytes("Any corrections, as JSON Lines", false)
        .gives::<reopen::Report>("Its rights, as the corrections have left them");
    route(
        it,
        "PUT /repeats/{id}",
        "allow_repeat",
        "Lets an id pay again what a restart has undone",
    )
    .gives::<super::reopening::AllowedRepeat>("The id may now be repeated. Nothing was sent.");
}

fn add_lookups(it: &mut Document) {
    let by_account = ["account", "name", "from", "to", "after", "limit"];
    route(it, "GET /payments", "payments", "What became of each payment with a reference")
        .query::<lookups::ByReference>(&["ref", "from", "to", "after", "limit"])
        .gives::<lookups::Payments>("A page of them, in the chain's order");
    route(it, "GET /failures", "failures", "The transactions and trades that failed")
        .query::<lookups::ByAccount>(&by_account)
        .gives::<lookups::Payments>("A page of all, or of those that name one account");
    route(it, "GET /statement", "statement", "One account's movements between two moments")
        .query::<lookups::ByAccount>(&by_account)
        .gives::<lookups::Statement>("Its balances, and a page of its lines");
    route(it, "GET /balances", "balances", "Every account of the venue, as of a moment")
        .query::<lookups::AsOf>(&["at"])
        .gives::<lookups::Balances>("Their balances");
    route(it, "GET /assets", "assets", "The chain's assets")
        .gives::<reads::Assets>("Their proved state");
    route(it, "GET /proof", "proof", "A proof of one line of a cycle, which names its assets")
        .query::<reads::WhichLine>(&["id", "cycle_line"])
        .gives::<ReceiptFile>("A file for `tidewater verify`. It shows that line's whole batch.");
}

fn add_reads(it: &mut Document) {
    route(it, "GET /accounts", "accounts", "Many accounts, proved at one height")
        .query::<reads::Wanted>(&["numbers"])
        .gives::<accounts::Report>("Those that have been opened, by number");
    route(it, "GET /accounts/{number}", "account", "Reads an account or a meter")
        .path::<AccountId>("number")
        .gives::<AccountReport>("Its proved state");
    route(it, "GET /ids", "ids", "The venue's used ids, and how many accounts it may still open")
        .gives::<ids::Report>("Its proved state");
    route(it, "GET /events", "events", "The venue's movements and failures, in order")
        .query::<events::Wanted>(&["after", "wait_ms"])
        .gives::<events::Events>("A page of whole heights");
    route(it, "GET /metrics", "metrics", "Metrics for Prometheus").gives_metrics();
    route(it, "GET /health", "health", "Whether the gateway can do its job now")
        .gives::<health::Present>("It can");
    route(it, "GET /openapi.json", "description", "This description")
        .gives::<Map<String, Value>>("OpenAPI");
}
