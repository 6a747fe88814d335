//! `/openapi.json`. The types that a validator also returns keep the validator's schemas.

use serde_json::{Value, json};

use super::guard::OPEN_PATHS;

pub fn describe() -> Value {
    let mut description: Value =
        toml::from_str(include_str!("openapi.toml")).expect("the tests read it");
    description["info"]["version"] = env!("CARGO_PKG_VERSION").into();
    for (path, methods) in description["paths"].as_object_mut().expect("there are paths") {
        for operation in methods.as_object_mut().expect("a path has methods").values_mut() {
            operation["responses"]["default"] = json!({"$ref": "#/components/responses/Refusal"});
            if OPEN_PATHS.contains(&path.as_str()) {
                operation["security"] = json!([]);
            }
        }
    }
    let Value::Object(shared) = tidewater_api::schemas() else { unreachable!("they have names") };
    let schemas = description["components"]["schemas"].as_object_mut().expect("they have names");
    for (name, schema) in shared {
        assert!(schemas.insert(name, schema).is_none(), "two schemas have one name");
    }
    description
}
