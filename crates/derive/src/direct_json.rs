//! A type's writer and reader, as straight-line code. Both follow one [`Template`], so the reader takes exactly what the
//! writer gives.

use proc_macro2::{Literal, TokenStream};
use quote::{format_ident, quote};
use serde_derive_internals::ast::{Container, Data, Field, Style, Variant};

/// The JSON of a struct or a variant: a fixed text before each field, and one after the last.
struct Template<'a> {
    path: TokenStream,
    fields: &'a [Field<'a>],
    texts: Vec<String>,
}

impl<'a> Template<'a> {
    fn of_struct(path: TokenStream, style: Style, fields: &'a [Field<'a>]) -> Template<'a> {
        let (opening, closing) = match style {
            Style::Struct => ("{", "}"),
            Style::Tuple => ("[", "]"),
            Style::Newtype => ("", ""),
            Style::Unit => ("null", ""),
        };
        let before = |(number, field): (usize, &Field)| match (style, if number == 0 { "" } else { "," }) {
            (Style::Struct, comma) => format!("{comma}\"{}\":", field.attrs.name().serialize_name().value),
            (_, comma) => comma.into(),
        };
        let texts = fields.iter().enumerate().map(before).chain([closing.into()]).collect();
        Template { path, fields, texts }.between(opening, "")
    }

    fn of_variant(variant: &'a Variant<'a>) -> Template<'a> {
        let (ident, name) = (&variant.ident, &variant.attrs.name().serialize_name().value);
        let content = Template::of_struct(quote!(Self::#ident), variant.style, &variant.fields);
        match variant.style {
            Style::Unit => Template { texts: vec![format!("\"{name}\"")], ..content },
            _ => content.between(&format!("{{\"{name}\":"), "}"),
        }
    }

    fn between(mut self, opening: &str, closing: &str) -> Template<'a> {
        self.texts[0].insert_str(0, opening);
        self.texts[self.fields.len()].push_str(closing);
        self
    }

    fn literals(&self) -> Vec<Literal> {
        self.texts.iter().map(|text| Literal::byte_string(text.as_bytes())).collect()
    }

    fn variables(&self) -> Vec<syn::Ident> {
        (0..self.fields.len()).map(|number| format_ident!("__field{number}")).collect()
    }

    fn writing_arm(&self) -> TokenStream {
        let (path, variables, texts) = (&self.path, self.variables(), self.literals());
        let (members, types) = (self.fields.iter().map(|it| &it.member), self.fields.iter().map(|it| it.ty));
        let (first, later) = (&texts[0], &texts[1..]);
        quote! {
            #path { #(#members: ref #variables),* } => {
                __text.extend_from_slice(#first);
                #(
                    <__plain::Field<#types>>::write(#variables, __text, __levels)?;
                    __text.extend_from_slice(#later);
                )*
                ::core::option::Option::Some(())
            }
        }
    }

    /// The first text has a variant's name, so no other variant can follow a match of it.
    fn reading_branch(&self) -> TokenStream {
        let (path, variables, texts) = (&self.path, self.variables(), self.literals());
        let (members, types) = (self.fields.iter().map(|it| &it.member), self.fields.iter().map(|it| it.ty));
        let (first, later) = (&texts[0], &texts[1..]);
        quote! {
            if __plain::skip(__text, #first).is_some() {
                #(
                    let #variables = <__plain::Field<#types>>::read(__text, __levels)?;
                    __plain::skip(__text, #later)?;
                )*
                return ::core::option::Option::Some(#path { #(#members: #variables),* });
            }
        }
    }
}

pub fn generate(container: &Container) -> TokenStream {
    let (templates, brackets) = match &container.data {
        Data::Struct(style, fields) => (vec![Template::of_struct(quote!(Self), *style, fields)], 1_usize),
        Data::Enum(variants) => (variants.iter().map(Template::of_variant).collect(), 2),
    };
    let (arms, branches) =
        (templates.iter().map(Template::writing_arm), templates.iter().map(Template::reading_branch));
    let ident = &container.ident;
    quote! {
        #[automatically_derived]
        #[allow(clippy::all)]
        impl __plain::PlainValue for #ident {
            fn write(&self, __text: &mut ::std::vec::Vec<u8>, __levels: usize) -> ::core::option::Option<()> {
                let __levels = __levels.checked_sub(#brackets)?;
                match *self { #(#arms)* }
            }

            fn read(__text: &mut &[u8], __levels: usize) -> ::core::option::Option<Self> {
                let __levels = __levels.checked_sub(#brackets)?;
                #(#branches)*
                ::core::option::Option::None
            }
        }
    }
}
