//! Decodes the values whose first field tells which of two layouts follows.

use std::fmt;
use std::marker::PhantomData;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};

pub enum Layout<Prefix, Rest, Marked> {
    /// The older layout, whose first field differs from the marker.
    Unmarked(Prefix, Rest),
    /// The newer layout, which follows the marker.
    Marked(Marked),
}

pub fn deserialize_layout<'de, D, Prefix, Rest, Marked>(
    deserializer: D,
    marker: Prefix,
) -> Result<Layout<Prefix, Rest, Marked>, D::Error>
where
    D: Deserializer<'de>,
    Prefix: Deserialize<'de> + PartialEq,
    Rest: Deserialize<'de>,
    Marked: Deserialize<'de>,
{
    deserializer.deserialize_tuple(2, LayoutVisitor(marker, PhantomData))
}

pub fn read_element<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(
    elements: &mut A,
) -> Result<T, A::Error> {
    elements.next_element()?.ok_or_else(|| A::Error::custom("the tuple has too few elements"))
}

struct LayoutVisitor<Prefix, Rest, Marked>(Prefix, PhantomData<(Rest, Marked)>);

impl<'de, Prefix, Rest, Marked> Visitor<'de> for LayoutVisitor<Prefix, Rest, Marked>
where
    Prefix: Deserialize<'de> + PartialEq,
    Rest: Deserialize<'de>,
    Marked: Deserialize<'de>,
{
    type Value = Layout<Prefix, Rest, Marked>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a prefix and a value")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Self::Value, A::Error> {
        let prefix = read_element(&mut elements)?;
        if prefix == self.0 {
            read_element(&mut elements).map(Layout::Marked)
        } else {
            Ok(Layout::Unmarked(prefix, read_element(&mut elements)?))
        }
    }
}
