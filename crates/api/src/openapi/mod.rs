//! The OpenAPI description, gathered from the notes on each handler.

pub(super) mod schema;

use axum::response::Response;
use serde_json::{Value, json};
use utoipa::{IntoResponses, OpenApi};

use super::extract::{to_json, weighed, written_json};
use super::party::Policy;
use super::{Api, checkpoints, log, operator, reads, submit, witness};

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Tidewater",
        description = "One validator's API. Believe an answer only once you have verified it \
                       against the genesis: docs/reference/formats.md says how. Send \
                       `Accept: application/octet-stream` for the binary form of a response. \
                       A validator of a real chain serves no stranger unless its operator says so, \
                       and one of a test chain serves anyone.",
    ),
    tags(
        (name = "venues", description = "Settling, and reads that come with proof"),
        (name = "operators", description = "What one validator says of itself"),
    ),
    paths(
        submit::submit,
        crate::answers::answers,
        reads::lookup,
        reads::account,
        reads::used_nonces,
        reads::pages,
        reads::asset,
        reads::council,
        reads::latest_header,
        log::header,
        crate::epochs::epochs,
        crate::epochs::confirmation,
        crate::epochs::history_page,
        crate::epochs::ancestors,
        log::log,
        log::views,
        checkpoints::latest_checkpoint,
        checkpoints::checkpoint_piece,
        witness::show,
        witness::show_hand_overs,
        operator::status,
        operator::evidence,
        operator::health,
        operator::metrics,
    ),
)]
struct Description;

/// The refusals that any of a venue's requests may meet.
#[derive(IntoResponses)]
#[expect(dead_code, reason = "it only describes")]
pub(super) enum Refusals {
    /// `bad_request`
    #[response(status = BAD_REQUEST)]
    BadRequest(schema::Error),
    /// `not_permitted`, `tls_required`
    #[response(status = FORBIDDEN)]
    Forbidden(schema::Error),
    /// `not_held`, which never means "not committed"
    #[response(status = NOT_FOUND)]
    NotHeld(schema::Error),
    /// `unknown_venue`, `malformed_batch`, `wrong_chain`, `bad_signature`
    #[response(status = UNPROCESSABLE_ENTITY)]
    Invalid(schema::Error),
    /// `retry_later`
    #[response(status = TOO_MANY_REQUESTS)]
    RetryLater(schema::Error),
    /// `not_ready`, `forked`
    #[response(status = SERVICE_UNAVAILABLE)]
    NotReady(schema::Error),
}

pub(super) async fn description(api: Api) -> Response {
    let policy = api.policy;
    let write = move || weighed(to_json(&describe(policy)));
    written_json(api.quota.work(usize::MAX, write).await)
}

fn describe(policy: Policy) -> Value {
    let mut description = json!(Description::openapi());
    declare_authentication(&mut description, policy);
    description["components"]["schemas"] = schemas();
    description
}

/// Says who may call each operation at this validator. An empty requirement means a stranger.
fn declare_authentication(description: &mut Value, policy: Policy) {
    description["components"]["securitySchemes"] = json!({
        "member": {
            "type": "mutualTLS",
            "description": "A client certificate for a venue's key or a read key, as `tidewater \
                            client-certificate` writes it. A program that cannot show one calls \
                            through `tidewater proxy`.",
        },
    });
    let member = || vec![json!({"member": []})];
    for (path, methods) in description["paths"].as_object_mut().expect("there are paths") {
        let (mut ways, is_open) = match path.as_str() {
            "/health" => (vec![], true),
            "/v1/pieces" => (member(), false),
            "/v1/batches" => (member(), policy.strangers_may_submit),
            _ => (member(), policy.strangers_may_read),
        };
        ways.extend(is_open.then(|| json!({})));
        for operation in methods.as_object_mut().expect("a path has methods").values_mut() {
            operation["security"] = json!(ways);
            // A bad certificate is refused even where none is needed.
            operation["responses"]["401"] = json!({
                "description": "`credential_required`, `bad_credential`",
                "content": {"application/json": {"schema": {"$ref": "#/components/schemas/Error"}}},
            });
        }
    }
}

/// The description's JSON schemas by name, for another API that returns the same types.
pub fn schemas() -> Value {
    let mut description = json!(Description::openapi());
    count_tuples(&mut description);
    let mut schemas = description["components"]["schemas"].take();
    spell_out_instruction(&mut schemas);
    schemas
}

/// Gives each kind of transaction its own `ref`, and its fields a name. Generators cannot join
/// a key to a choice of objects, and lose objects that have no name within one.
fn spell_out_instruction(schemas: &mut Value) {
    let transaction = schemas.as_object_mut().and_then(|schemas| schemas.remove("Transaction"));
    let mut choice = transaction.expect("an instruction refers to it");
    let reference = schemas["Instruction"]["allOf"][1]["properties"]["ref"].take();
    for kind in choice["oneOf"].as_array_mut().expect("it is an enum") {
        let key = kind["required"][0].as_str().expect("its one key is its name").to_owned();
        let fields = &mut kind["properties"][&key];
        if fields["type"] == "object" {
            let name = format!("{}{}Fields", key[..1].to_uppercase(), &key[1..]);
            let link = json!({"$ref": format!("#/components/schemas/{name}")});
            schemas[name] = std::mem::replace(fields, link);
        }
        kind["properties"]["ref"] = reference.clone();
    }
    schemas["Instruction"] = choice;
}

/// Ends each tuple with its length. `"items": false` says the same, but stops generators of clients.
fn count_tuples(value: &mut Value) {
    match value {
        Value::Array(members) => members.iter_mut().for_each(count_tuples),
        Value::Object(schema) => {
            if let Some(length) = schema.get("prefixItems").and_then(Value::as_array).map(Vec::len)
            {
                schema.remove("items");
                schema.extend(["minItems", "maxItems"].map(|key| (key.into(), length.into())));
            }
            schema.values_mut().for_each(count_tuples);
        }
        _ => {}
    }
}
