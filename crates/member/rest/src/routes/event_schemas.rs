//! Names the schema of each type of event. utoipa nests them anonymously, and client generators drop such schemas.

use serde_json::{Map, Value, json};

const SCHEMA_PATH: &str = "#/components/schemas/";

fn list_parts(schema: Value) -> Vec<Value> {
    schema["allOf"].as_array().cloned().unwrap_or_else(|| vec![schema])
}

/// Turns `Event` into a discriminated union of `OrderEvent`, `TradeEvent` and so on, if `document` has events.
pub(super) fn name_event_schemas(document: &mut Value) {
    let schemas = document["components"]["schemas"].as_object_mut().expect("the document has schemas");
    let Some(body) = schemas.remove("EventBody") else { return };
    let mut common_parts = list_parts(schemas["Event"].take());
    common_parts.retain(|part| part["$ref"] != format!("{SCHEMA_PATH}EventBody"));
    let mut mapping = Map::new();
    for variant in body["oneOf"].as_array().expect("EventBody is an enum") {
        let mut parts = list_parts(variant.clone());
        let tag = parts.iter().find_map(|part| part["properties"]["type"]["enum"][0].as_str());
        let tag = tag.expect("each variant has a type").to_owned();
        let words = tag.split('_').chain(["event"]);
        let name: String = words.map(|word| word[..1].to_uppercase() + &word[1..]).collect();
        let reference = format!("{SCHEMA_PATH}{name}");
        // The variant's content may have this name already.
        parts.retain(|part| part["$ref"] != reference);
        parts.extend(schemas.remove(&name).into_iter().flat_map(list_parts).chain(common_parts.clone()));
        let description = variant["description"].as_str().unwrap_or_default();
        schemas.insert(name, json!({ "allOf": parts, "description": description }));
        mapping.insert(tag, reference.into());
    }
    let variants: Vec<_> = mapping.values().map(|reference| json!({ "$ref": reference })).collect();
    schemas["Event"] =
        json!({ "oneOf": variants, "discriminator": { "propertyName": "type", "mapping": mapping } });
}
