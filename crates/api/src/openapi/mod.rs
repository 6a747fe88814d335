//! The OpenAPI description, whose schemas are derived from the types that handlers read and write.

mod document;
mod paths;
mod portable;

use std::sync::LazyLock;

use axum::response::Response;
use serde_json::{Value, json};

pub use self::document::{Document, Operation};
use super::Api;
use super::extract::{to_json, weighed, written_json};
use super::party::Policy;

pub(super) async fn description(api: Api) -> Response {
    let policy = api.policy;
    let write = move || weighed(to_json(&describe(policy)));
    written_json(api.quota.work(usize::MAX, write).await)
}

fn describe(policy: Policy) -> Value {
    // Anyone may ask for it, and deriving it takes far longer than its bytes are charged for.
    static DERIVED: LazyLock<Value> = LazyLock::new(|| {
        let mut document = Document::default();
        paths::add_all(&mut document);
        document.finish(
            "Tidewater",
            "One validator's API. Believe an answer only once you have verified it against the \
             genesis: docs/reference/formats.md says how. Send `Accept: application/octet-stream` \
             for the binary form of a response. A validator of a real chain serves no stranger \
             unless its operator says so, and one of a test chain serves anyone.",
        )
    });
    let mut description = DERIVED.clone();
    description["tags"] = json!([
        {"name": "venues", "description": "Settling, and reads that come with proof"},
        {"name": "operators", "description": "What one validator says of itself"},
    ]);
    declare_authentication(&mut description, policy);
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
