//! `#[derive(PlainValue)]`, which applications use through the `tidewater` crate. The SDK has the trait and the tests.
//!
//! The macro refuses whatever could make a value read back changed (`rules`). It then implements serde's two traits
//! (`serde_impls`), and a writer and a reader of the same JSON that need no check (`direct_json`).

mod direct_json;
mod rules;
mod serde_impls;

use proc_macro2::TokenStream;
use quote::{format_ident, quote};
use serde_derive_internals::{Ctxt, Derive, ast::Container};
use syn::{DeriveInput, parse_macro_input};

/// Implements `PlainValue`, `Serialize` and `Deserialize`.
#[proc_macro_derive(PlainValue, attributes(serde))]
pub fn derive_plain_value(input: proc_macro::TokenStream) -> proc_macro::TokenStream {
    expand(&parse_macro_input!(input as DeriveInput)).unwrap_or_else(syn::Error::into_compile_error).into()
}

fn expand(input: &DeriveInput) -> syn::Result<TokenStream> {
    let errors = Ctxt::new();
    let container = Container::from_ast(&errors, input, Derive::Serialize, &format_ident!("__private"));
    errors.check()?;
    let container = container.expect("serde has reported no error");
    rules::check(&container)?;
    let (serde_impls, direct_json) = (serde_impls::generate(input), direct_json::generate(&container));
    Ok(quote! {
        const _: () = {
            use ::tidewater::__plain_value::{self as __plain, CheckedField as _};
            #serde_impls
            #direct_json
        };
    })
}
