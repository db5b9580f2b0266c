//! A snapshot of the declaration of every serialized type in the workspace.
//!
//! A derived encoding follows from the declaration. Reading the sources finds private types and new ones without a
//! list, and shows changes that sample bytes would not, such as two swapped fields of one type.

use std::{collections::BTreeSet, fs, path::Path};

use expect_test::expect_file;
use quote::ToTokens;
use syn::{Attribute, Fields, Item, Visibility};
use walkdir::WalkDir;

const CODEC_TRAITS: [&str; 4] = ["BorshSerialize", "BorshDeserialize", "Serialize", "Deserialize"];
const CODEC_ATTRIBUTES: [&str; 2] = ["borsh", "serde"];
/// A constant whose name ends in one of these identifies a format.
const IDENTIFIER_SUFFIXES: [&str; 3] = ["VERSION", "MAGIC", "ALPN_PROTOCOL"];
/// What these directories serialize is read by the same build, or by people.
const EXCLUDED_DIRECTORIES: [&str; 4] =
    ["ledger/console", "testing/harness/src/bench", "testing/harness/src/faults", "testing/simulator"];

fn format_tokens(tokens: &impl ToTokens) -> String {
    let replacements = [
        (" ,", ","),
        (" ;", ";"),
        (" :: ", "::"),
        (" < ", "<"),
        (" >", ">"),
        (" . ", "."),
        (" (", "("),
        ("& ", "&"),
        ("# [", "#["),
        (",>", ">"),
    ];
    replacements.iter().fold(tokens.to_token_stream().to_string(), |text, (old, new)| text.replace(old, new))
}

fn list_words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|character: char| !character.is_alphanumeric() && character != '_')
}

fn names_codec_trait(tokens: &impl ToTokens) -> bool {
    list_words(&format_tokens(tokens)).any(|word| CODEC_TRAITS.contains(&word))
}

fn derives_codec(attributes: &[Attribute]) -> bool {
    attributes.iter().any(|attribute| attribute.path().is_ident("derive") && names_codec_trait(attribute))
}

fn format_attributes(attributes: &[Attribute]) -> String {
    let is_codec =
        |attribute: &&Attribute| CODEC_ATTRIBUTES.iter().any(|name| attribute.path().is_ident(name));
    attributes.iter().filter(is_codec).map(|attribute| format_tokens(attribute) + " ").collect()
}

fn format_fields(fields: &Fields) -> String {
    let format_field = |field: &syn::Field| {
        let name = field.ident.as_ref().map_or_else(String::new, |name| format!("{name}: "));
        format_attributes(&field.attrs) + &name + &format_tokens(&field.ty)
    };
    let text = fields.iter().map(format_field).collect::<Vec<_>>().join(", ");
    match fields {
        Fields::Named(_) => format!(" {{ {text} }}"),
        Fields::Unnamed(_) => format!("({text})"),
        Fields::Unit => text,
    }
}

fn format_variant(variant: &syn::Variant) -> String {
    let (attributes, fields) = (format_attributes(&variant.attrs), format_fields(&variant.fields));
    let discriminant = variant.discriminant.as_ref().map(|(_, value)| format!(" = {}", format_tokens(value)));
    format!("\n    {attributes}{}{fields}{}", variant.ident, discriminant.unwrap_or_default())
}

/// Returns the text of an item that defines an encoding.
fn format_encoded_item(item: &Item) -> Option<String> {
    match item {
        Item::Struct(item) if derives_codec(&item.attrs) => {
            let attributes = format_attributes(&item.attrs);
            Some(
                format!("struct {}{} {attributes}", item.ident, format_fields(&item.fields))
                    .trim_end()
                    .into(),
            )
        }
        Item::Enum(item) if derives_codec(&item.attrs) => {
            let heading = format!("enum {} {}", item.ident, format_attributes(&item.attrs));
            Some(
                heading.trim_end().to_owned() + &item.variants.iter().map(format_variant).collect::<String>(),
            )
        }
        Item::Impl(item) if item.trait_.as_ref().is_some_and(|(_, path, _)| names_codec_trait(path)) => {
            Some(format_tokens(&syn::ItemImpl { attrs: Vec::new(), ..item.clone() }))
        }
        Item::Macro(item) if item.mac.path.segments.last()?.ident == "define_bytes" => {
            let item: syn::ItemStruct =
                syn::parse_str(&format!("{};", item.mac.tokens.to_string().trim_end_matches(';'))).unwrap();
            Some(format!("struct {}{}", item.ident, format_fields(&item.fields)))
        }
        _ => None,
    }
}

/// A type alias or a constant, which an encoding may depend on.
struct Definition {
    name: String,
    is_public: bool,
    text: String,
}

fn parse_definition(item: &Item) -> Option<Definition> {
    let (keyword, name, visibility, value) = match item {
        Item::Type(item) => ("type", &item.ident, &item.vis, format_tokens(&item.ty)),
        Item::Const(item) => ("const", &item.ident, &item.vis, format_tokens(&item.expr)),
        _ => return None,
    };
    let is_public = matches!(visibility, Visibility::Public(_));
    Some(Definition { name: name.to_string(), is_public, text: format!("{keyword} {name} = {value}") })
}

/// Returns the top-level items of every source file, each with the name of its crate.
fn list_items() -> Vec<(String, Item)> {
    let (root, mut items) = (Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap(), Vec::new());
    for path in WalkDir::new(root).into_iter().map(|entry| entry.unwrap().into_path()) {
        let relative_path = path.strip_prefix(root).unwrap();
        let components = relative_path.iter().rev().map(|component| component.to_string_lossy());
        if let Some(crate_name) = components.skip_while(|component| component != "src").nth(1)
            && path.extension().is_some_and(|extension| extension == "rs")
            && !EXCLUDED_DIRECTORIES.iter().any(|directory| relative_path.starts_with(directory))
        {
            let file = syn::parse_file(&fs::read_to_string(&path).unwrap()).unwrap();
            items.extend(file.items.into_iter().map(|item| (crate_name.to_string(), item)));
        }
    }
    items
}

/// Describes the encoded ones of `items`, the definitions that they use, and the constants with `identifier_suffixes`.
fn describe_items(items: &[(String, Item)], identifier_suffixes: &[&str]) -> String {
    let mut entries: BTreeSet<_> = items
        .iter()
        .filter_map(|(crate_name, item)| Some((crate_name, format_encoded_item(item)?)))
        .collect();
    // A definition may refer to another.
    loop {
        let declarations = entries.iter().filter(|(_, text)| !text.starts_with("impl"));
        let uses: BTreeSet<_> =
            declarations.flat_map(|(user, text)| list_words(text).map(move |word| (word, *user))).collect();
        let new_entries: Vec<_> = (items.iter())
            .filter_map(|(crate_name, item)| {
                let Definition { name, is_public, text } = parse_definition(item)?;
                let is_identifier = identifier_suffixes.iter().any(|suffix| name.ends_with(suffix));
                let is_used =
                    uses.iter().any(|&(word, user)| word == name && (is_public || user == crate_name));
                (is_identifier || is_used).then_some((crate_name, text))
            })
            .filter(|entry| !entries.contains(entry))
            .collect();
        if new_entries.is_empty() {
            break;
        }
        entries.extend(new_entries);
    }
    entries.iter().map(|(crate_name, text)| format!("{crate_name}: {text}\n")).collect()
}

/// Describes the types that derive their borsh encoding, and the wire version. Other versions may rise.
pub fn describe_binary_formats() -> String {
    let derives_borsh = |attribute: &Attribute| {
        attribute.path().is_ident("derive") && format_tokens(attribute).contains("Borsh")
    };
    let mut items = list_items();
    items.retain(|(_, item)| match item {
        Item::Struct(item) => item.attrs.iter().any(derives_borsh),
        Item::Enum(item) => item.attrs.iter().any(derives_borsh),
        item => !matches!(item, Item::Impl(_)),
    });
    describe_items(&items, &["ALPN_PROTOCOL"])
}

pub fn describe_all_formats() -> String {
    describe_items(&list_items(), &IDENTIFIER_SUFFIXES)
}

#[test]
fn keep_the_declaration_of_every_serialized_type() {
    expect_file!["declarations.txt"].assert_eq(&describe_all_formats());
}
