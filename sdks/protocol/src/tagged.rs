//! Enums that are written as an array of a name and then the fields. Serde's own tagged enums would buffer their content,
//! and so could not borrow a value's bytes.

use serde::{
    Deserialize,
    de::{Error, SeqAccess},
};

/// The next item of an array, which must be there even if it is null.
pub(crate) fn item<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(
    items: &mut A,
    name: &'static str,
) -> Result<T, A::Error> {
    items.next_element()?.ok_or_else(|| Error::missing_field(name))
}

/// A field after a semicolon may be left out, which is not the same as null.
macro_rules! tagged {
    (
        $(#[$about:meta])*
        pub enum $name:ident<$life:lifetime> {
            $($tag:literal => $variant:ident $({ $($field:ident: $kind:ty),* $(; $last:ident: Option<$optional:ty>)? })?,)*
        }
    ) => {
        $(#[$about])*
        #[derive(Clone, Debug)]
        pub enum $name<$life> {
            $($variant $({ $($field: $kind,)* $($last: Option<$optional>)? })?,)*
        }

        impl serde::Serialize for $name<'_> {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                use serde::ser::SerializeSeq;
                let mut items = serializer.serialize_seq(None)?;
                match self {
                    $(Self::$variant $({ $($field,)* $($last)? })? => {
                        items.serialize_element($tag)?;
                        $(
                            $(items.serialize_element($field)?;)*
                            $($last.iter().try_for_each(|last| items.serialize_element(last))?;)?
                        )?
                    })*
                }
                items.end()
            }
        }

        impl<'de: $life, $life> serde::Deserialize<'de> for $name<$life> {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                struct Items;

                impl<'de> serde::de::Visitor<'de> for Items {
                    type Value = $name<'de>;

                    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
                        formatter.write_str("an array that begins with a name")
                    }

                    fn visit_seq<A: serde::de::SeqAccess<'de>>(self, mut items: A) -> Result<Self::Value, A::Error> {
                        use $crate::tagged::item;
                        match &*item::<$crate::Text, _>(&mut items, "name")? {
                            $($tag => Ok($name::$variant $({
                                $($field: item(&mut items, stringify!($field))?,)*
                                $($last: items.next_element()?)?
                            })?),)*
                            other => Err(serde::de::Error::unknown_variant(other, &[$($tag),*])),
                        }
                    }
                }

                deserializer.deserialize_seq(Items)
            }
        }
    };
}

pub(crate) use tagged;
