//! JSON schemas of the types whose JSON is written by hand. Every other type derives its own, and
//! the OpenAPI descriptions are made of these.

use std::borrow::Cow;

use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};

use crate::{
    Charter, Contribution, Digest, HandOver, Net, Nonce, Order, Outcome, Outcomes, Reference, Salt,
    Signature, Trade, ValidatorId, ValidatorSet,
};

/// What [`amount`](crate::amount) writes. Name it in `#[schemars(with)]` beside that.
pub struct Amount;

macro_rules! schemas {
    ($($type:ident($generator:pat) => $schema:expr;)*) => {$(
        impl JsonSchema for $type {
            fn schema_name() -> Cow<'static, str> {
                stringify!($type).into()
            }

            fn json_schema($generator: &mut SchemaGenerator) -> Schema {
                $schema
            }
        }
    )*};
}

schemas! {
    Amount(_) => text("^-?[0-9]+$", "An amount in smallest units. A request may give a number.");
    Nonce(_) => text("^[0-9]{1,20}$", "A nonce, as text, since many readers round large numbers.");
    Digest(_) => text("^[0-9a-fA-F]{64}$", "A BLAKE3 digest.");
    Signature(_) => text("^[0-9a-fA-F]{128}$", "An Ed25519 signature.");
    Salt(_) => text("^[0-9a-fA-F]{32}$", "What hides a leaf of a private chain.");
    Reference(_) => text("^[ -~]{1,64}$", "What a venue calls a transaction. It must name no person.");
    Net(generator) => Vec::<Trade<'_>>::json_schema(generator);
    Outcomes(generator) => Vec::<Outcome>::json_schema(generator);
    ValidatorSet(generator) => Vec::<ValidatorId>::json_schema(generator);
    HandOver(_) => opaque();
    Charter(_) => opaque();
    Order(_) => opaque();
    Contribution(_) => opaque();
}

fn text(pattern: &str, description: &str) -> Schema {
    json_schema!({"type": "string", "pattern": pattern, "description": description})
}

/// The council's papers gain fields with each protocol, and clients only pass them on.
fn opaque() -> Schema {
    json_schema!({"type": "object", "description": "See docs/reference/formats.md."})
}
