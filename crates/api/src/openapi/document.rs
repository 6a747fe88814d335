//! Builds an OpenAPI description from the types that handlers read and write.

use schemars::generate::SchemaSettings;
use schemars::{JsonSchema, SchemaGenerator};
use serde_json::{Map, Value, json};
use tidewater_types::api::BINARY;

use super::portable::make_portable;

const JSON: &str = "application/json";

/// A description that is being written.
pub struct Document {
    generator: SchemaGenerator,
    paths: Value,
}

/// One of its operations. Each call adds to it.
pub struct Operation<'a> {
    generator: &'a mut SchemaGenerator,
    json: &'a mut Value,
}

impl Default for Document {
    fn default() -> Self {
        let mut settings = SchemaSettings::draft2020_12().for_serialize();
        settings.definitions_path = "/components/schemas".into();
        Self { generator: settings.into_generator(), paths: json!({}) }
    }
}

impl Document {
    /// Adds a `route`, such as `GET /health`. Generated clients call it `name`.
    pub fn route(&mut self, route: &str, name: &str, summary: &str) -> Operation<'_> {
        let (method, path) = route.split_once(' ').expect("it has a method and a path");
        let json = &mut self.paths[path][method.to_lowercase()];
        *json = json!({"operationId": name, "summary": summary, "parameters": []});
        Operation { generator: &mut self.generator, json }
    }

    /// The whole description.
    pub fn finish(mut self, title: &str, description: &str) -> Value {
        let mut schemas = self.generator.take_definitions(true);
        make_portable(&mut schemas, &mut self.paths);
        json!({
            "openapi": "3.1.0",
            "info": {"title": title, "description": description, "version": env!("CARGO_PKG_VERSION")},
            "paths": self.paths,
            "components": {"schemas": schemas},
        })
    }
}

impl Operation<'_> {
    /// Sets one of OpenAPI's own fields, such as `description`.
    pub fn with(self, field: &str, value: impl Into<Value>) -> Self {
        self.json[field] = value.into();
        self
    }

    /// Adds a parameter of its path.
    pub fn path<T: JsonSchema>(self, name: &str) -> Self {
        let schema = T::json_schema(self.generator).into();
        self.parameter(name, "path", true, schema)
    }

    /// Adds the fields of `T` as its query. Generated clients take them in the order of `names`, so
    /// a new one goes last.
    pub fn query<T: JsonSchema>(mut self, names: &[&str]) -> Self {
        let mut settings = SchemaSettings::draft2020_12().for_deserialize();
        settings.inline_subschemas = true;
        let whole = Value::from(T::json_schema(&mut settings.into_generator()));
        let fields = whole["properties"].as_object().expect("a query is a struct");
        assert!(fields.keys().all(|it| names.contains(&it.as_str())), "{names:?} lacks a field");
        for &name in names {
            let mut schema = fields[name].clone();
            // A parameter is left out, and never null. Generators would send a default.
            schema.as_object_mut().and_then(|it| it.remove("default"));
            if let Some([kind, _null]) = schema["type"].as_array().map(Vec::as_slice) {
                schema["type"] = kind.clone();
            }
            let is_required =
                whole["required"].as_array().is_some_and(|it| it.contains(&name.into()));
            self = self.parameter(name, "query", is_required, schema);
        }
        self
    }

    fn parameter(self, name: &str, place: &str, is_required: bool, mut schema: Value) -> Self {
        let description = schema.as_object_mut().and_then(|it| it.remove("description"));
        let mut parameter =
            json!({"name": name, "in": place, "required": is_required, "schema": schema});
        if let Some(description) = description {
            parameter["description"] = description;
        }
        self.json["parameters"].as_array_mut().expect("it began as a list").push(parameter);
        self
    }

    /// Its body is a `T` in JSON, or the same in binary.
    pub fn takes<T: JsonSchema>(mut self) -> Self {
        let content = json!({JSON: self.content::<T>(), BINARY: bytes()});
        self.with("requestBody", json!({"required": true, "content": content}))
    }

    /// Its body is a file.
    pub fn takes_bytes(self, description: &str, is_required: bool) -> Self {
        let content = json!({BINARY: bytes()});
        let body = json!({"description": description, "required": is_required, "content": content});
        self.with("requestBody", body)
    }

    /// It answers with a `T` under `status`, which may be `default`.
    pub fn answers<T: JsonSchema>(mut self, status: &str, description: &str) -> Self {
        let schema = self.content::<T>();
        self.respond(status, description, Some((JSON, schema)))
    }

    /// Its 200 is a `T`.
    pub fn gives<T: JsonSchema>(self, description: &str) -> Self {
        self.answers::<T>("200", description)
    }

    /// Its 200 can also be had in binary.
    pub fn or_binary(self) -> Self {
        self.json["responses"]["200"]["content"][BINARY] = bytes();
        self
    }

    /// Its 200 is a file.
    pub fn gives_bytes(self, description: &str) -> Self {
        self.respond("200", description, Some((BINARY, bytes())))
    }

    /// Its 200 is for Prometheus.
    pub fn gives_metrics(self) -> Self {
        let text = json!({"schema": {"type": "string"}});
        self.respond("200", "For Prometheus", Some(("application/openmetrics-text", text)))
    }

    /// It succeeds with 204.
    pub fn gives_nothing(self, description: &str) -> Self {
        self.respond("204", description, None)
    }

    fn respond(self, status: &str, description: &str, content: Option<(&str, Value)>) -> Self {
        let response = &mut self.json["responses"][status];
        response["description"] = description.into();
        if let Some((media_type, schema)) = content {
            response["content"] = Map::from_iter([(media_type.into(), schema)]).into();
        }
        self
    }

    fn content<T: JsonSchema>(&mut self) -> Value {
        json!({"schema": self.generator.subschema_for::<T>()})
    }
}

fn bytes() -> Value {
    json!({"schema": {"type": "string", "format": "binary"}})
}
