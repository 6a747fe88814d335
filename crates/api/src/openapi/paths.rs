//! Each of a validator's routes, with the types that its handler reads and writes.

use schemars::JsonSchema;
use tidewater_types::api::{ApiError, Confirmation, Epochs, Lookup, SeenIds, Shown};
use tidewater_types::{
    AccountId, AssetId, CertifiedHeader, Epoch, Header, Height, HistoryPage, Nonce, VenueId,
};

use super::{Document, Operation};
use crate::pieces::{LogPage, ViewsPage};
use crate::{answers, epochs, log, operator, reads, submit};

/// What any of a venue's requests may meet.
const REFUSALS: [(&str, &str); 8] = [
    ("400", "`bad_request`"),
    ("403", "`not_permitted`, `tls_required`"),
    ("404", "`not_held`, which never means \"not committed\""),
    ("413", "`oversized_request`, `oversized_batch`"),
    ("415", "`unsupported_media_type`"),
    ("422", "`unknown_venue`, `malformed_batch`, `wrong_chain`, `bad_signature`"),
    ("429", "`retry_later`"),
    ("503", "`not_ready`, `forked`"),
];
const READ: [&str; 2] = ["min_height", "proof"];
const RANGE: [&str; 4] = ["from_height", "from_position", "limit", "wait_ms"];
const PAGE: &str = "A page of heights in JSON, or a stream of them in binary";

/// Numbers of pages, such as `0,5`.
#[derive(JsonSchema)]
#[expect(dead_code, reason = "it only describes")]
struct Pages(#[schemars(pattern("^[0-9]{1,7}(,[0-9]{1,7}){0,63}$"))] String);

/// A venue of a private chain gets the second form.
#[derive(JsonSchema)]
#[serde(untagged)]
#[expect(dead_code, reason = "it only describes")]
enum AccountAnswer {
    Whole(reads::AccountJson),
    Private(reads::AnswerJson),
}

pub(super) fn add_all(document: &mut Document) {
    add_settling(document);
    add_state(document);
    add_history(document);
    add_epochs(document);
    add_operators(document);
}

fn for_venues<'a>(it: &'a mut Document, route: &str, name: &str, summary: &str) -> Operation<'a> {
    let operation = it.route(route, name, summary).with("tags", ["venues"]);
    REFUSALS.iter().fold(operation, |it, (status, codes)| it.answers::<ApiError>(status, codes))
}

fn add_settling(it: &mut Document) {
    for_venues(it, "POST /v1/batches", "submit", "Submit batches")
        .with(
            "description",
            "Sending a batch again, to any validator, is always safe and gives the same result. \
             In binary, each reply is sent as soon as it is known.",
        )
        .query::<submit::Options>(&["wait_ms", "hold_ms"])
        .takes::<submit::Submission>()
        .gives::<submit::Replies>("A reply for each batch")
        .or_binary();
    for_venues(it, "POST /v1/answers", "answers", "Await answers")
        .with(
            "description",
            "Replies in binary as a submission of the named batches would, and submits nothing.",
        )
        .query::<answers::Options>(&["wait_ms", "hold_ms"])
        .takes_bytes("The batches that are awaited", true)
        .gives_bytes("A reply for each batch");
    for_venues(it, "GET /v1/venues/{venue}/nonces/{nonce}", "lookup", "Look up a nonce")
        .with(
            "description",
            "Gives the receipt of the batch that used it, or proof that it is unused. If it was \
             used at a height that this validator lacks, or on an earlier chain, the answer is \
             `not_held`.",
        )
        .path::<VenueId>("venue")
        .path::<Nonce>("nonce")
        .query::<reads::Options>(&READ)
        .gives::<Lookup>("What became of the nonce")
        .or_binary();
    for_venues(it, "GET /v1/venues/{venue}/nonces", "used_nonces", "Read a venue's used nonces")
        .path::<VenueId>("venue")
        .query::<reads::Options>(&READ)
        .gives::<reads::NoncesJson>("The runs of used nonces")
        .or_binary();
    for_venues(
        it,
        "GET /v1/venues/{venue}/seen",
        "seen_ids",
        "Ask how high a venue's ids had gone",
    )
    .with(
        "description",
        "It counts the heights that a restart has lost, and is not proved. Reopen only with an \
             id that a quorum gives as fresh.",
    )
    .path::<VenueId>("venue")
    .gives::<SeenIds>("What this validator had seen before it last started");
}

fn add_state(it: &mut Document) {
    for_venues(it, "GET /v1/accounts/{account}", "account", "Read an account")
        .with(
            "description",
            "On a private chain a venue gets null unless it keeps the account or has a right over \
             it, and its proof takes one commit.",
        )
        .path::<AccountId>("account")
        .query::<reads::AccountOptions>(&["min_height", "proof", "as", "stale"])
        .gives::<AccountAnswer>("The account, or null if it has not been opened")
        .or_binary();
    for_venues(it, "GET /v1/pages/{pages}", "pages", "Read pages of accounts")
        .with(
            "description",
            "Proves every account of up to 64 pages, at one height. Page `p` has the 1,024 \
             accounts from `1024 p`.",
        )
        .path::<Pages>("pages")
        .query::<reads::Options>(&READ)
        .gives::<reads::PagesJson>("The accounts of those pages that exist")
        .or_binary();
    for_venues(it, "GET /v1/assets/{asset}", "asset", "Read an asset")
        .with(
            "description",
            "Gives its kind, its issuer and how much is outstanding. The proof is that of the \
             council's state, which a chain has even if it has no councillors.",
        )
        .path::<AssetId>("asset")
        .query::<reads::Options>(&READ)
        .gives::<reads::AssetJson>("The asset, or null if it has not been listed")
        .or_binary();
    for_venues(it, "GET /v1/council", "council", "Read the council's state")
        .with("description", "A pending decree ends the epoch once a quorum is ready.")
        .query::<reads::Options>(&READ)
        .gives::<reads::CouncilJson>("What the council has decided")
        .or_binary();
    for_venues(
        it,
        "GET /v1/checkpoints/latest",
        "latest_checkpoint",
        "Read the newest checkpoint's header and manifest",
    )
    .gives_bytes("A certified header, and the manifest of its state");
    for_venues(
        it,
        "GET /v1/checkpoints/{height}/pieces/{index}",
        "checkpoint_piece",
        "Read a piece of a checkpoint",
    )
    .path::<Height>("height")
    .path::<u32>("index")
    .gives_bytes("Some accounts or venues, which the manifest proves");
}

fn add_history(it: &mut Document) {
    for_venues(it, "GET /v1/headers/latest", "latest_header", "Read the latest header")
        .query::<reads::HeaderOptions>(&["min_height", "proof", "fresh"])
        .gives::<CertifiedHeader>("The header of the height at which reads are served")
        .or_binary();
    for_venues(it, "GET /v1/headers/{height}", "header", "Read the header of a height")
        .path::<Height>("height")
        .gives::<CertifiedHeader>("The header and its certificate")
        .or_binary();
    for_venues(it, "GET /v1/ancestors/{height}", "ancestors", "Read a header and those before it")
        .with(
            "description",
            "They go down from the height, and have no certificates: each is vouched for by the \
             `previous` of the one above. It is `not_held` unless all of them are held.",
        )
        .path::<Height>("height")
        .query::<epochs::Options>(&["limit"])
        .gives::<Vec<Header>>("The headers, highest first")
        .or_binary();
    for_venues(it, "GET /v1/log", "log", "Read the committed log")
        .with(
            "description",
            "Gives consecutive heights, each of which proves itself. To go on, ask from the next \
             height.",
        )
        .query::<log::Options>(&RANGE)
        .gives::<LogPage>(PAGE)
        .or_binary();
    for_venues(it, "GET /v1/venues/{venue}/views", "views", "Read a venue's views")
        .with(
            "description",
            "Gives consecutive heights, as the log does. Of a private height it gives only the \
             batches that the venue signed and the movements on its accounts, with proof that \
             there are no more.",
        )
        .path::<VenueId>("venue")
        .query::<log::Options>(&RANGE)
        .query::<log::ViewOptions>(&["net_references"])
        .gives::<ViewsPage>(PAGE)
        .or_binary();
    for_venues(it, "POST /v1/witness", "show", "Show a certified header")
        .with(
            "description",
            "Show the highest that you hold on each new connection, before anything else. A \
             validator whose disk has been rolled back then signs nothing that contradicts it, \
             and one that already has halts.",
        )
        .takes::<CertifiedHeader>()
        .gives::<Shown>("What the validator makes of it");
}

fn add_epochs(it: &mut Document) {
    for_venues(it, "GET /v1/epochs", "epochs", "Read the hand-overs")
        .with(
            "description",
            "Each begins an epoch, and proves itself to one who has the genesis and those before \
             it. A binary answer ends once it has 1 MiB, so ask again after its last.",
        )
        .query::<epochs::Known>(&["after"])
        .gives::<epochs::EpochsAnswer>("The hand-overs, oldest first")
        .or_binary();
    for_venues(it, "GET /v1/epochs/confirmation", "confirmation", "Confirm the newest epoch")
        .with(
            "description",
            "A quorum's signatures on one challenge show that their epoch had not ended when you \
             drew it.",
        )
        .query::<epochs::Challenge>(&["challenge", "after"])
        .gives::<Confirmation>("Any later hand-overs, and the signature")
        .or_binary();
    for_venues(it, "GET /v1/epochs/canvass", "canvass", "Have a quorum confirm the newest epoch")
        .with(
            "description",
            "The validator has its peers sign the root of a tree of its callers' challenges. It \
             answers `not_ready` if it hears no quorum, and before protocol 13.",
        )
        .query::<epochs::SharedChallenge>(&["challenge", "after", "patient"])
        .gives::<tidewater_types::api::Canvass>("Any later hand-overs, the path and the signatures")
        .or_binary();
    for_venues(
        it,
        "GET /v1/epochs/{epoch}/history/{height}",
        "history_page",
        "Anchor a height of an ended epoch",
    )
    .with(
        "description",
        "Gives the digests of the page of 256 headers that has the height, and their path to \
             the `history` of the epoch's last header. On a long chain only an archive has it.",
    )
    .path::<Epoch>("epoch")
    .path::<Height>("height")
    .gives::<HistoryPage>("The page")
    .or_binary();
    for_venues(it, "POST /v1/epochs", "show_hand_overs", "Show hand-overs")
        .with(
            "description",
            "Show them if a witness is refused. A validator whose epoch they end saves them, and \
             stops. So does one whose epoch began with a rival of one of them.",
        )
        .takes::<Epochs>()
        .gives_nothing("They are true");
}

fn for_operators<'a>(
    it: &'a mut Document,
    route: &str,
    name: &str,
    summary: &str,
) -> Operation<'a> {
    let operation = it.route(route, name, summary).with("tags", ["operators"]);
    operation.answers::<ApiError>("503", "`not_ready` or `forked`, and why")
}

fn add_operators(it: &mut Document) {
    for_operators(it, "GET /v1/status", "status", "Read this validator's status")
        .with(
            "description",
            "Fields that docs/reference/api.md does not name are for its page, and may change.",
        )
        .gives::<operator::StatusJson>("Its own view, which proves nothing");
    for_operators(it, "GET /v1/evidence", "evidence", "List proofs of equivocation").gives::<Vec<
        tidewater_validator::Evidence,
    >>(
        "The latest against each offender",
    );
    for_venues(it, "GET /v1/peers", "peers", "Read what this validator says of the others")
        .gives::<operator::Peers>("Its own word, but for the proofs");
    for_operators(it, "GET /health", "health", "Check this validator's health")
        .with(
            "description",
            "Fails while it is starting, serves no reads, is behind its peers, or has certified \
             nothing for 5 s, or whatever time its operator has set. It also fails once it has \
             held batches for twice as long with none being ordered, while its disk hangs, and \
             while an archive lacks history. A wrong clock gives only a warning, since the validator still works.",
        )
        .gives::<operator::Health>("It proposes, certifies and serves reads");
    for_operators(it, "GET /metrics", "metrics", "Read the metrics").gives_metrics();
}
