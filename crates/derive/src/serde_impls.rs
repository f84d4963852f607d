//! `Serialize` and `Deserialize`, just as serde derives them. They come from this macro so that no hand-written pair can
//! disagree with the direct JSON. Serde's own derive does the work, on a copy of the declaration.

use proc_macro2::TokenStream;
use quote::{format_ident, quote};
use syn::{Attribute, Data, DeriveInput, Fields, Visibility};

pub fn generate(input: &DeriveInput) -> TokenStream {
    let (ident, name, copy) = (&input.ident, input.ident.to_string(), copy_for_serde(input));
    quote! {
        #[allow(dead_code, clippy::all)]
        #[derive(__plain::serde::Serialize, __plain::serde::Deserialize)]
        #[serde(crate = "__plain::serde", remote = #name, rename = #name)]
        #copy

        #[automatically_derived]
        impl __plain::serde::Serialize for #ident {
            fn serialize<S: __plain::serde::Serializer>(&self, serializer: S) -> ::core::result::Result<S::Ok, S::Error> {
                __plain::register::<Self>();
                __Copy::serialize(self, serializer)
            }
        }

        #[automatically_derived]
        impl<'de> __plain::serde::Deserialize<'de> for #ident {
            fn deserialize<D: __plain::serde::Deserializer<'de>>(deserializer: D) -> ::core::result::Result<Self, D::Error> {
                __Copy::deserialize(deserializer)
            }
        }
    }
}

/// Without the attributes of other macros.
fn copy_for_serde(input: &DeriveInput) -> DeriveInput {
    let strip = |attributes: &mut Vec<Attribute>| attributes.retain(|attribute| attribute.path().is_ident("serde"));
    let strip_fields = |fields: &mut Fields| fields.iter_mut().for_each(|field| strip(&mut field.attrs));
    let mut copy = input.clone();
    (copy.ident, copy.vis) = (format_ident!("__Copy"), Visibility::Inherited);
    strip(&mut copy.attrs);
    match &mut copy.data {
        Data::Struct(data) => strip_fields(&mut data.fields),
        Data::Enum(data) => data.variants.iter_mut().for_each(|variant| {
            variant.discriminant = None;
            strip(&mut variant.attrs);
            strip_fields(&mut variant.fields);
        }),
        Data::Union(_) => unreachable!("serde has refused it"),
    }
    copy
}
