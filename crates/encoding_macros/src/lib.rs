//! The attribute `wire_format`, which `forklog-encoding` exports and documents.

use std::collections::BTreeSet;

use proc_macro2::TokenStream;
use quote::{format_ident, quote};
use syn::{Error, Field, Fields, Item, ItemEnum, ItemStruct, LitInt, Result, parse_quote};

#[proc_macro_attribute]
pub fn wire_format(
    arguments: proc_macro::TokenStream,
    item: proc_macro::TokenStream,
) -> proc_macro::TokenStream {
    let result = match (syn::parse_macro_input!(item), arguments.to_string().as_str()) {
        (Item::Struct(item), "") => expand_struct(item),
        (Item::Enum(item), "") => expand_enum(item, false),
        (Item::Enum(item), "json") => expand_enum(item, true),
        (item, _) => Err(Error::new_spanned(
            item,
            "expected a struct without arguments, or an enum with the optional argument `json`",
        )),
    };
    result.unwrap_or_else(Error::into_compile_error).into()
}

fn parse_unique_number(literal: &LitInt, used_numbers: &mut BTreeSet<u32>) -> Result<u32> {
    let number = literal.base10_parse()?;
    match used_numbers.insert(number) {
        true => Ok(number),
        false => Err(Error::new(literal.span(), format!("the number {number} is used twice"))),
    }
}

/// Sorts `fields` into their encoded order, removes their `tag` attributes, and returns their tags.
fn extract_tags(fields: &mut Fields) -> Result<Vec<Option<u32>>> {
    let Fields::Named(fields) = fields else { return Ok(vec![None; fields.len()]) };
    let (mut used_tags, mut entries) = (BTreeSet::new(), Vec::<(Option<u32>, Field)>::new());
    for mut field in std::mem::take(&mut fields.named) {
        let attribute = field.attrs.extract_if(.., |other| other.path().is_ident("tag")).next();
        let tag = attribute.map(|tag| parse_unique_number(&tag.parse_args()?, &mut used_tags));
        entries.push((tag.transpose()?, field));
    }
    entries.sort_by_key(|(tag, _)| (tag.is_none(), *tag));
    let tags;
    (tags, fields.named) = entries.into_iter().unzip();
    Ok(tags)
}

fn expand_struct(mut item: ItemStruct) -> Result<TokenStream> {
    for (tag, field) in extract_tags(&mut item.fields)?.into_iter().zip(&mut item.fields) {
        if let Some(tag) = tag {
            let path = format!("forklog_encoding::Tag::<{tag}>");
            field.attrs.push(parse_quote!(#[serde(default, with = #path)]));
        }
    }
    Ok(quote!(#[derive(serde::Serialize, serde::Deserialize)] #item))
}

/// Returns the match arms that serialize and deserialize `variant`, as its number and its fields.
fn expand_variant(
    enum_name: &syn::Ident,
    variant: &mut syn::Variant,
    used_numbers: &mut BTreeSet<u32>,
) -> Result<(TokenStream, TokenStream)> {
    let Some((_, number)) = variant.discriminant.take() else {
        return Err(Error::new(variant.ident.span(), "expected `= NUMBER` after the variant"));
    };
    let number = parse_unique_number(&syn::parse2(quote!(#number))?, used_numbers)?;
    let tags = extract_tags(&mut variant.fields)?;
    let mut attributes = variant.fields.iter().flat_map(|field| &field.attrs);
    if let Some(attribute) = attributes.find(|attribute| attribute.path().is_ident("serde")) {
        return Err(Error::new_spanned(attribute, "a variant's field takes no `serde` attribute"));
    }
    let (name, length) = (&variant.ident, 1 + tags.len());
    let members = Vec::from_iter(variant.fields.members());
    let bindings = Vec::from_iter((0..tags.len()).map(|index| format_ident!("field_{index}")));
    let read_element = quote!(forklog_encoding::read_element(&mut elements)?);
    let expand_field = |(tag, binding): (&Option<u32>, _)| match tag {
        Some(tag) => (
            quote!(&forklog_encoding::Tagged::<#tag, _>(#binding)),
            quote!(forklog_encoding::Tagged::<#tag, _>::into_value(#read_element)),
        ),
        None => (quote!(#binding), read_element.clone()),
    };
    let (elements, values): (Vec<_>, Vec<_>) = tags.iter().zip(&bindings).map(expand_field).unzip();
    let serialization = quote! {
        Self::#name { #(#members: #bindings),* } => {
            let mut tuple = serializer.serialize_tuple(#length)?;
            tuple.serialize_element(&#number)?;
            #(tuple.serialize_element(#elements)?;)*
            tuple.end()
        }
    };
    Ok((serialization, quote!(#number => Ok(#enum_name::#name { #(#members: #values),* }),)))
}

fn expand_enum(mut item: ItemEnum, has_json: bool) -> Result<TokenStream> {
    let (name, mut used_numbers) = (item.ident.clone(), BTreeSet::new());
    let arms = item.variants.iter_mut().map(|v| expand_variant(&name, v, &mut used_numbers));
    let (serializations, deserializations): (Vec<_>, Vec<_>) = arms.collect::<Result<_>>()?;
    let max_length = 1 + item.variants.iter().map(|v| v.fields.len()).max().unwrap_or(0);
    let generics = &item.generics;
    let input_lifetimes = generics.lifetimes().map(|_| quote!('de));
    let decoded_type = quote!(#name<#(#input_lifetimes),*>);
    // `remote` makes the derived functions inherent, so they take precedence over the traits'.
    let [json_derive, json_serialization, json_deserialization] = [
        quote!(#[derive(serde::Serialize, serde::Deserialize)] #[serde(remote = "Self")]),
        quote!(if serializer.is_human_readable() { return #name::serialize(self, serializer); }),
        quote!(if deserializer.is_human_readable() { return #name::deserialize(deserializer); }),
    ]
    .map(|tokens| has_json.then_some(tokens));
    Ok(quote! {
        #json_derive
        #item

        const _: () = {
            use std::result::Result;

            use serde::de::{Deserializer, Error as _, SeqAccess};
            use serde::ser::{SerializeTuple as _, Serializer};

            #[automatically_derived]
            impl #generics serde::Serialize for #name #generics {
                fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                    #json_serialization
                    match self { #(#serializations)* }
                }
            }

            #[automatically_derived]
            impl<'de> serde::Deserialize<'de> for #decoded_type {
                fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                    #json_deserialization
                    deserializer.deserialize_tuple(#max_length, VariantVisitor)
                }
            }

            struct VariantVisitor;

            #[automatically_derived]
            impl<'de> serde::de::Visitor<'de> for VariantVisitor {
                type Value = #decoded_type;

                fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                    formatter.write_str(concat!("a variant of ", stringify!(#name)))
                }

                fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Self::Value, A::Error> {
                    match forklog_encoding::read_element::<u32, A>(&mut elements)? {
                        #(#deserializations)*
                        number => {
                            let number = serde::de::Unexpected::Unsigned(number.into());
                            Err(A::Error::invalid_value(number, &self))
                        }
                    }
                }
            }
        };
    })
}
