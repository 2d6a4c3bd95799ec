//! Compares the declarations of all stored and transmitted types with `schema.txt`.
//!
//! The names of fields and variants are their tags, so a rename that compiles can break stored data.
//! Check a reported change against `docs/internals/formats.md`, and accept it with `UPDATE_SCHEMA=1`.
#![cfg(test)]
#![allow(clippy::disallowed_methods, reason = "this test reads source files")]

use std::collections::BTreeSet;
use std::path::Path;
use std::{env, fs};

use quote::ToTokens;
use syn::{Attribute, Fields, Item};
use walkdir::WalkDir;

const CRATES: &str = "controller history legacy log-service namespace proto raft root-service rpc \
                      server service storage storage-service witness";

fn format_tokens(tokens: &impl ToTokens) -> String {
    tokens.to_token_stream().to_string().replace(' ', "")
}

fn format_attributes(attributes: &[Attribute], name: &str) -> String {
    let selected = attributes.iter().filter(|attribute| attribute.path().is_ident(name));
    selected.map(|attribute| format!(" {}", format_tokens(&attribute.meta))).collect()
}

/// Returns one line for each field that is encoded, each with `prefix`.
fn format_fields(prefix: &str, fields: &Fields) -> String {
    let lines = fields.iter().enumerate().map(|(index, field)| {
        let name = field.ident.as_ref().map_or(index.to_string(), ToString::to_string);
        let attributes = format_attributes(&field.attrs, "serde");
        format!("{prefix}.{name}: {}{attributes}\n", format_tokens(&field.ty))
    });
    lines.filter(|line| !line.contains("serde(skip)")).collect()
}

/// Returns the lines of a serializable type, or of a table of methods.
fn format_item(crate_name: &str, item: &Item) -> Option<String> {
    let (identifier, attributes) = match item {
        Item::Struct(item) => (&item.ident, &item.attrs),
        Item::Enum(item) => (&item.ident, &item.attrs),
        Item::Macro(item) if item.mac.path.is_ident("define_methods") => {
            let rows = format_tokens(&item.mac.tokens);
            return Some(rows.split_terminator(';').map(|row| format!("method {row}\n")).collect());
        }
        _ => return None,
    };
    let name = format!("{crate_name}::{identifier}");
    let mut lines = format!("{name}{}\n", format_attributes(attributes, "serde"));
    match item {
        Item::Enum(item) => {
            for variant in &item.variants {
                let name = format!("{name}::{}", variant.ident);
                lines += &format!("{name}{}\n", format_attributes(&variant.attrs, "serde"));
                lines += &format_fields(&name, &variant.fields);
            }
        }
        Item::Struct(item) => lines += &format_fields(&name, &item.fields),
        _ => {}
    }
    // The suffix matches both `Serialize` and `Deserialize`.
    format_attributes(attributes, "derive").contains("erialize").then_some(lines)
}

fn build_schema(crates_directory: &Path) -> String {
    let mut declarations = Vec::new();
    for crate_name in CRATES.split(' ') {
        let entries = WalkDir::new(crates_directory.join(crate_name).join("src"));
        for path in entries.into_iter().map(|entry| entry.unwrap().into_path()) {
            if path.extension().is_some_and(|extension| extension == "rs") {
                let file = syn::parse_file(&fs::read_to_string(path).unwrap()).unwrap();
                declarations
                    .extend(file.items.iter().flat_map(|item| format_item(crate_name, item)));
            }
        }
    }
    declarations.sort();
    declarations.concat()
}

#[test]
fn stored_and_transmitted_types_match_the_schema() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR"));
    let (actual, path) = (build_schema(&directory.join("..")), directory.join("tests/schema.txt"));
    for line in actual.lines() {
        assert!(!line.contains("Option<Option<"), "CBOR cannot tell Some(None) from None: {line}");
    }
    if env::var_os("UPDATE_SCHEMA").is_some() {
        fs::write(&path, &actual).unwrap();
    }
    let expected = fs::read_to_string(path).unwrap();
    let [old, new] = [&expected, &actual].map(|schema| BTreeSet::from_iter(schema.lines()));
    assert!(
        actual == expected,
        "the format has changed; see docs/internals/formats.md. If both lists are empty, an order has changed.\n\
         removed: {:#?}\nadded: {:#?}",
        Vec::from_iter(old.difference(&new)),
        Vec::from_iter(new.difference(&old))
    );
}

/// `released_schema.txt` is `schema.txt` of the last release, whose programs and data this one must
/// understand, and whose nodes decode the messages and snapshots of this one during an upgrade.
#[test]
fn released_types_lose_nothing_and_gain_only_optional_fields() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR"));
    let released = fs::read_to_string(directory.join("tests/released_schema.txt")).unwrap();
    let current = build_schema(directory.parent().unwrap());
    let get_name = |line: &str| {
        line.split([' ', '='])
            .take(1 + usize::from(line.starts_with("method ")))
            .collect::<String>()
    };
    let [released_names, current_names] =
        [&released, &current].map(|schema| BTreeSet::from_iter(schema.lines().map(get_name)));
    let removed_names = Vec::from_iter(released_names.difference(&current_names));
    assert!(removed_names.is_empty(), "the last release needs {removed_names:#?}");
    let is_new_required_field = |line: &&str| {
        let name = get_name(line);
        name.rsplit_once('.').is_some_and(|(owner, _)| released_names.contains(owner))
            && !released_names.contains(&name)
            && !(line.contains("serde(default") || line.contains(": Option<"))
    };
    let required_fields = Vec::from_iter(current.lines().filter(is_new_required_field));
    assert!(required_fields.is_empty(), "the last release lacks {required_fields:#?}");
}
