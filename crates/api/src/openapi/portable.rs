//! Rewrites derived schemas in the small part of JSON Schema that generators of clients get right.
//!
//! Invariant: whatever a derived schema allows, its portable form allows. What is left is objects
//! with named fields, lists, scalars of a stated width, and one kind of choice: a word or an object.

use serde_json::{Map, Value, json};

type Schemas = Map<String, Value>;

const PREFIX: &str = "#/components/schemas/";

pub(super) fn make_portable(schemas: &mut Schemas, paths: &mut Value) {
    let derived = schemas.clone();
    let mut rewriter = Rewriter { derived: &derived, named: Schemas::new() };
    rewriter.rewrite_operations(paths);
    *schemas = rewriter.named;
}

struct Rewriter<'a> {
    derived: &'a Schemas,
    /// The portable schemas that have been reached so far.
    named: Schemas,
}

/// What a schema's alternatives come to, if those that are objects are joined.
#[derive(Default)]
struct Choice {
    words: Vec<Value>,
    object: Option<Object>,
    other: Option<Value>,
    is_nullable: bool,
}

#[derive(Default)]
struct Object {
    /// Each field's alternatives.
    fields: Map<String, Value>,
    required: Vec<Value>,
}

impl Rewriter<'_> {
    fn rewrite_operations(&mut self, value: &mut Value) {
        match value {
            Value::Array(members) => members.iter_mut().for_each(|it| self.rewrite_operations(it)),
            Value::Object(fields) => {
                for (key, value) in fields {
                    match key.as_str() {
                        "schema" => *value = self.rewrite(value, None),
                        _ => self.rewrite_operations(value),
                    }
                }
            }
            _ => {}
        }
    }

    /// Generators lose an object that has no name, so one that lacks it is given `name`.
    fn rewrite(&mut self, schema: &Value, name: Option<&str>) -> Value {
        let (nulls, mut present): (Vec<_>, Vec<_>) =
            alternatives(schema).into_iter().partition(|it| it["type"] == "null");
        present.dedup_by_key(|it| target_of(it).ok_or(*it));
        let (portable, is_nullable) = match present[..] {
            [only] if let Some(target) = target_of(only) => (self.refer(target), !nulls.is_empty()),
            _ => {
                let choice = self.choice(schema);
                let is_nullable = choice.is_nullable;
                (self.define(choice, name, schema), is_nullable)
            }
        };
        described(if is_nullable { or_null(portable) } else { portable }, schema)
    }

    fn refer(&mut self, name: &str) -> Value {
        if self.named.contains_key(name) {
            return link(name);
        }
        let schema = &self.derived[name];
        self.define(self.choice(schema), Some(name), schema)
    }

    /// Only what can be an object gets a name. Go would put the words of all named enums in one scope.
    fn define(&mut self, choice: Choice, name: Option<&str>, source: &Value) -> Value {
        let words =
            (!choice.words.is_empty()).then(|| json!({"type": "string", "enum": choice.words}));
        let (object, words) = match (choice.object, words, choice.other) {
            (None, None, Some(other)) => {
                return described(self.scalar_or_list(other, name), source);
            }
            (None, Some(words), None) => return described(words, source),
            (Some(object), words, None) => (object, words),
            _ => panic!("generators cannot read {source}"),
        };
        let name = name.expect("an object has a name or a parent");
        // This comes first, since a type may hold itself, as an outcome does.
        let clash = self.named.insert(name.into(), Value::Null);
        assert!(clash.is_none(), "two schemas are called {name}");
        let mut whole = self.object(object, name);
        if let Some(words) = words {
            let inner = format!("{name}Object");
            let choice = json!({"oneOf": [words, link(&inner)]});
            self.named.insert(inner, std::mem::replace(&mut whole, choice));
        }
        self.named[name] = described(whole, source);
        link(name)
    }

    fn object(&mut self, Object { fields, mut required }: Object, name: &str) -> Value {
        let mut properties = Map::new();
        for (key, field) in fields {
            let field = self.rewrite(&field, Some(&format!("{name}{}", camel_case(&key))));
            // Some generators refuse a null in a field that is required.
            if field["type"][1] == "null" || field["oneOf"][1]["type"] == "null" {
                required.retain(|it| *it != key);
            }
            properties.insert(key, field);
        }
        // A later release may add a field, which must not make a client throw after it has paid.
        json!({"type": "object", "properties": properties, "required": required, "additionalProperties": true})
    }

    fn scalar_or_list(&mut self, mut schema: Value, name: Option<&str>) -> Value {
        let fields = schema.as_object_mut().expect("a schema is an object");
        fields.retain(|key, _| !["default", "title", "description"].contains(&key.as_str()));
        // Generators take an integer of any other format for 32 bits with a sign.
        match fields.get("format").and_then(Value::as_str) {
            Some("uint8" | "uint16") => fields.insert("format".into(), "int32".into()),
            Some("uint32") => {
                fields.insert("maximum".into(), u32::MAX.into());
                fields.insert("format".into(), "int64".into())
            }
            Some("uint64" | "uint128" | "uint") => fields.insert("format".into(), "int64".into()),
            _ => None,
        };
        // A map whose keys are numbers.
        if let Some(Value::Object(patterns)) = fields.remove("patternProperties") {
            fields.extend(patterns.into_values().map(|it| ("additionalProperties".into(), it)));
        }
        fields.retain(|key, value| key != "additionalProperties" || value.is_object());
        for key in ["items", "additionalProperties"] {
            if let Some(inner) = fields.get_mut(key).filter(|it| it.is_object()) {
                *inner = self.rewrite(inner, name);
            }
        }
        if let Some(Value::Array(members)) = fields.get_mut("prefixItems") {
            members.iter_mut().for_each(|it| *it = self.rewrite(it, None));
            // Generators read only this.
            let is_uniform = members.iter().all(|it| {
                it["type"] == members[0]["type"]
                    && it["format"] == members[0]["format"]
                    && it.get("$ref").is_none()
            });
            let mut common = if is_uniform { members[0].clone() } else { json!({}) };
            common
                .as_object_mut()
                .expect("it is a schema")
                .retain(|key, _| key == "type" || key == "format");
            fields.insert("items".into(), common);
        }
        schema
    }

    /// Joins the alternatives of `schema`. A field is required only if each object requires it.
    fn choice(&self, schema: &Value) -> Choice {
        if let Some(target) = target_of(schema).filter(|_| schema.get("properties").is_none()) {
            return self.choice(&self.derived[target]);
        }
        let mut choice = Choice::default();
        // An enum that is flattened into a struct has these beside the struct's own fields.
        for one in ["oneOf", "anyOf"].iter().filter_map(|it| schema[it].as_array()).flatten() {
            let mut variant = self.choice(one);
            // A variant that is written as one field lends it its comment.
            if let Some(Object { fields, .. }) = &mut variant.object
                && let [field] = &mut Vec::from_iter(fields.values_mut())[..]
                && field["type"] == "array"
            {
                **field = described(field.take(), one);
            }
            choice.or(variant);
        }
        let flattened = schema["allOf"].as_array().into_iter().flatten();
        let base = target_of(schema).map(|it| &self.derived[it]);
        for part in flattened.chain(base).filter_map(|it| self.choice(it).object) {
            choice.object.get_or_insert_default().and(part);
        }
        let mut own = schema.clone();
        if let Some([kind, _null]) = schema["type"].as_array().map(Vec::as_slice) {
            (own["type"], choice.is_nullable) = (kind.clone(), true);
        }
        let is_closed =
            own["additionalProperties"] == false && own.get("patternProperties").is_none();
        match (own["type"].as_str(), own.get("const"), own["enum"].as_array()) {
            (Some("null"), ..) => choice.is_nullable = true,
            (_, Some(word), _) => choice.words.push(word.clone()),
            (_, _, Some(words)) => {
                choice.words.extend(words.iter().filter(|it| !it.is_null()).cloned())
            }
            _ if own.get("properties").is_some() || is_closed => {
                let fields = own["properties"].as_object().cloned().unwrap_or_default();
                let required = own["required"].as_array().cloned().unwrap_or_default();
                choice.object.get_or_insert_default().and(Object { fields, required });
            }
            (Some(_), ..) if choice.object.is_none() => choice.other = Some(own),
            // What a flattened `Option` is when it is `None`.
            (None, ..) if own == json!({}) => choice.object = Some(Object::default()),
            _ => {}
        }
        choice
    }
}

impl Choice {
    fn or(&mut self, other: Self) {
        let new_words =
            Vec::from_iter(other.words.into_iter().filter(|it| !self.words.contains(it)));
        self.words.extend(new_words);
        self.is_nullable |= other.is_nullable;
        self.other = self.other.take().or(other.other);
        match (&mut self.object, other.object) {
            (Some(ours), Some(theirs)) => {
                ours.required.retain(|it| theirs.required.contains(it));
                ours.and(Object { required: Vec::new(), ..theirs });
            }
            (ours, theirs) => *ours = ours.take().or(theirs),
        }
    }
}

impl Object {
    fn and(&mut self, other: Self) {
        let new =
            Vec::from_iter(other.required.into_iter().filter(|it| !self.required.contains(it)));
        self.required.extend(new);
        for (key, theirs) in other.fields {
            let both = match self.fields.remove(&key) {
                Some(ours) => described(json!({"anyOf": [&ours, theirs]}), &ours),
                None => theirs,
            };
            self.fields.insert(key, both);
        }
    }
}

/// The leaves of a schema that is only a choice.
fn alternatives(schema: &Value) -> Vec<&Value> {
    match schema["anyOf"].as_array().filter(|_| schema.get("properties").is_none()) {
        Some(all) => all.iter().flat_map(alternatives).collect(),
        None => vec![schema],
    }
}

fn target_of(schema: &Value) -> Option<&str> {
    schema["$ref"].as_str()?.strip_prefix(PREFIX)
}

fn link(name: &str) -> Value {
    json!({"$ref": format!("{PREFIX}{name}")})
}

fn or_null(mut schema: Value) -> Value {
    let Some(kind) = schema.get("type").cloned() else {
        return json!({"oneOf": [schema, {"type": "null"}]});
    };
    schema["type"] = json!([kind, "null"]);
    if let Some(Value::Array(words)) = schema.get_mut("enum") {
        words.push(Value::Null);
    }
    schema
}

/// Gives `schema` the first paragraph of the comment on `source`.
fn described(mut schema: Value, source: &Value) -> Value {
    if let Some(text) = source["description"].as_str().and_then(|it| it.split("\n\n").next()) {
        schema["description"] = text.replace('\n', " ").into();
    }
    schema
}

fn camel_case(key: &str) -> String {
    key.split('_').map(|word| word[..1].to_uppercase() + &word[1..]).collect()
}
