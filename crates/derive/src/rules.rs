//! What a plain value may declare. Under these rules, each field is written once, and read back under the same name.

use serde_derive_internals::{
    ast::{Container, Data, Field},
    name::MultiName,
};
use syn::{Attribute, Error, Expr, Result, Token};

const REMEDY: &str = "derive serde's `Serialize` and `Deserialize` instead, and each value is checked";

pub fn check(container: &Container) -> Result<()> {
    if !container.generics.params.is_empty() {
        return Err(Error::new_spanned(container.generics, format!("a `PlainValue` cannot be generic; {REMEDY}")));
    }
    check_attributes(&container.original.attrs, &["rename_all", "deny_unknown_fields"])?;
    match &container.data {
        Data::Struct(_, fields) => check_fields(container, fields),
        Data::Enum(variants) => {
            check_names(container, variants.iter().map(|variant| variant.attrs.name()))?;
            variants.iter().try_for_each(|variant| {
                check_attributes(&variant.original.attrs, &["rename", "rename_all"])?;
                check_fields(container, &variant.fields)
            })
        }
    }
}

fn check_fields(container: &Container, fields: &[Field]) -> Result<()> {
    check_names(container, fields.iter().map(|field| field.attrs.name()))?;
    fields.iter().try_for_each(|field| check_attributes(&field.original.attrs, &["rename", "default"]))
}

/// The form `rename(serialize = ..)` fails to parse here, so a name is the same in both directions.
fn check_attributes(attributes: &[Attribute], allowed: &[&str]) -> Result<()> {
    for attribute in attributes.iter().filter(|attribute| attribute.path().is_ident("serde")) {
        attribute.parse_nested_meta(|meta| {
            if !allowed.iter().any(|name| meta.path.is_ident(name)) || meta.input.peek(syn::token::Paren) {
                return Err(
                    meta.error(format!("a `PlainValue` allows only `{}` here; {REMEDY}", allowed.join("` and `")))
                );
            } else if meta.input.peek(Token![=]) {
                meta.value()?.parse::<Expr>()?;
            }
            Ok(())
        })?;
    }
    Ok(())
}

fn check_names<'a>(container: &Container, names: impl Iterator<Item = &'a MultiName>) -> Result<()> {
    let mut seen = std::collections::BTreeSet::new();
    for name in names.map(|name| &name.serialize_name().value) {
        let fault = if !seen.insert(name) {
            "is used twice"
        } else if name.contains(|it: char| it < ' ' || it == '"' || it == '\\') {
            "needs an escape in JSON"
        } else {
            continue;
        };
        return Err(Error::new_spanned(&container.ident, format!("the name {name:?} {fault}; {REMEDY}")));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    fn refusal(source: &str) -> Option<String> {
        crate::expand(&syn::parse_str(source).unwrap()).err().map(|error| error.to_string())
    }

    #[test]
    fn declaration_that_could_lose_part_of_a_value_is_refused() {
        for source in [
            "struct A { #[serde(skip)] a: u8 }",
            "struct A { #[serde(default, skip_serializing_if = \"f\")] a: u8 }",
            "struct A { #[serde(with = \"m\")] a: u8 }",
            "struct A { #[serde(flatten)] a: B }",
            "struct A { #[serde(alias = \"b\")] a: u8, b: u8 }",
            "struct A { #[serde(rename = \"b\")] a: u8, b: u8 }",
            "struct A { #[serde(rename(serialize = \"b\"))] a: u8 }",
            "struct A { #[serde(rename = \"a\\\"\")] a: u8 }",
            "#[serde(rename_all(serialize = \"UPPERCASE\"))] struct A { a: u8 }",
            "#[serde(into = \"B\")] struct A(u8);",
            "#[serde(untagged)] enum A { B(u8), C(u8) }",
            "#[serde(rename_all = \"lowercase\")] enum A { Ab, AB }",
            "enum A { B, #[serde(other)] C }",
            "enum A { B(#[serde(skip)] u8) }",
            "struct A<T>(T);",
        ] {
            assert!(refusal(source).is_some_and(|why| why.contains(super::REMEDY)), "{source}");
        }
        assert_eq!(
            refusal("#[serde(rename_all = \"camelCase\")] struct A { #[serde(default = \"f\")] a_b: u8 }"),
            None
        );
    }
}
