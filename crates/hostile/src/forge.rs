//! Messages that parse and still make no sense: made up from nothing, or real ones with a few numbers changed.
//!
//! Both ways go through serde, so a message that is added to the protocol is attacked without a line here.

use embedps_protocol::codec::{self, Message};
use serde::de::value::{Error, U32Deserializer};
use serde::de::{self, DeserializeOwned, DeserializeSeed, Visitor};

use crate::dice::Dice;

/// Every text that a forged message may hold. The first ones are the nodes of an attacked cluster.
pub(crate) const NAMES: [&str; 7] = ["a:1", "b:1", "c:1", "d:1", "stranger:1", "table", ""];
const FLOATS: [f32; 8] = [0.0, 1.0, 0.01, -1.0, f32::MAX, f32::MIN_POSITIVE, f32::INFINITY, f32::NAN];
const MAX_ITEMS: usize = 4;
const MAX_EDITS: usize = 4;

/// A value of any type. `None` if the type itself refuses what was drawn.
pub(crate) fn forge<T: DeserializeOwned>(dice: &mut Dice) -> Option<T> {
    T::deserialize(Forger(dice)).ok()
}

/// The message with a few edits to its head or its payloads. `None` if it parses after none of them.
pub(crate) fn mutate<M: Message>(dice: &mut Dice, mut message: M) -> Option<M> {
    let mut has_bulk = false;
    message.payloads(&mut |payload| has_bulk |= !payload.is_empty());
    if has_bulk && dice.one_in(3) {
        message.payloads(&mut |payload| *payload = dice.harm(payload));
        return Some(message);
    }
    let mut chunks = codec::encode(message).chunks;
    let mut mutant = None;
    for _ in 0..=dice.below(MAX_EDITS) {
        let mut numbers = varints(&chunks[0][4..]);
        let at = dice.below(numbers.len());
        let (old, new) = (value(&numbers[at]), dice.instead_of(value(&numbers[at])));
        // A term or an ID often occurs several times, and is checked against itself.
        let everywhere = old > 1 && dice.one_in(4);
        for (_, number) in numbers
            .iter_mut()
            .enumerate()
            .filter(|(nth, number)| *nth == at || (everywhere && value(number) == old))
        {
            *number = varint(new);
        }
        let head = numbers.concat();
        let mut edited = chunks.clone();
        edited[0] = [&(head.len() as u32).to_le_bytes(), &head[..]].concat().into();
        if let Ok(message) = codec::decode(edited.concat().into()) {
            (mutant, chunks) = (Some(message), edited);
        }
    }
    mutant
}

/// The numbers in a message's head.
pub(crate) fn numbers(message: impl Message) -> Vec<u64> {
    varints(&codec::encode(message).chunks[0][4..]).iter().map(|bytes| value(bytes)).collect()
}

/// Nearly all of a head is varints: its integers, lengths, variants and flags.
fn varints(head: &[u8]) -> Vec<Vec<u8>> {
    head.split_inclusive(|byte| *byte < 0x80).map(Vec::from).collect()
}

fn value(varint: &[u8]) -> u64 {
    varint.iter().rev().fold(0, |value, byte| value << 7 | u64::from(byte & 0x7f))
}

fn varint(mut value: u64) -> Vec<u8> {
    let mut bytes = Vec::new();
    while value >= 0x80 {
        bytes.push(value as u8 | 0x80);
        value >>= 7;
    }
    bytes.push(value as u8);
    bytes
}

struct Forger<'a, 'b>(&'a mut Dice<'b>);

/// This many forged items, fields or pairs, or this variant.
struct Items<'a, 'b>(&'a mut Dice<'b>, usize);

macro_rules! forge_with {
    ($($method:ident($($unused:ty),*) => |$dice:ident, $visitor:ident| $body:expr;)*) => {$(
        fn $method<V: Visitor<'de>>(self, $(_: $unused,)* $visitor: V) -> Result<V::Value, Error> {
            let $dice = self.0;
            $body
        }
    )*};
}

impl<'de> de::Deserializer<'de> for Forger<'_, '_> {
    type Error = Error;

    forge_with! {
        deserialize_any() => |dice, visitor| visitor.visit_u64(dice.number());
        deserialize_u8() => |dice, visitor| visitor.visit_u8(dice.number() as u8);
        deserialize_u16() => |dice, visitor| visitor.visit_u16(dice.number() as u16);
        deserialize_u32() => |dice, visitor| visitor.visit_u32(dice.number() as u32);
        deserialize_bool() => |dice, visitor| visitor.visit_bool(dice.one_in(2));
        deserialize_f32() => |dice, visitor| visitor.visit_f32(FLOATS[dice.below(FLOATS.len())]);
        deserialize_string() => |dice, visitor| visitor.visit_str(NAMES[dice.below(NAMES.len())]);
        deserialize_byte_buf() => |dice, visitor| visitor.visit_bytes(&dice.harm(&[0; 8]));
        deserialize_newtype_struct(&'static str) => |dice, visitor| visitor.visit_newtype_struct(Forger(dice));
        deserialize_option() => |dice, visitor| {
            if dice.below(4) == 0 { visitor.visit_none() } else { visitor.visit_some(Forger(dice)) }
        };
        deserialize_seq() => |dice, visitor| {
            let count = dice.below(MAX_ITEMS);
            visitor.visit_seq(Items(dice, count))
        };
        deserialize_map() => |dice, visitor| {
            let count = dice.below(MAX_ITEMS);
            visitor.visit_map(Items(dice, count))
        };
        deserialize_tuple(usize) => |dice, visitor| visitor.visit_seq(Items(dice, usize::MAX));
        deserialize_tuple_struct(&'static str, usize) => |dice, visitor| visitor.visit_seq(Items(dice, usize::MAX));
        deserialize_struct(&'static str, &'static [&'static str]) => |dice, visitor| {
            visitor.visit_seq(Items(dice, usize::MAX))
        };
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let variant = self.0.below(variants.len());
        self.0.drawn.push((name, variants, variant));
        visitor.visit_enum(Items(self.0, variant))
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    serde::forward_to_deserialize_any! {
        i8 i16 i32 i64 u64 f64 char str bytes unit unit_struct identifier ignored_any
    }
}

impl<'de> de::SeqAccess<'de> for Items<'_, '_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>, Error> {
        let Some(left) = self.1.checked_sub(1) else { return Ok(None) };
        self.1 = left;
        seed.deserialize(Forger(self.0)).map(Some)
    }
}

impl<'de> de::MapAccess<'de> for Items<'_, '_> {
    type Error = Error;

    fn next_key_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(Forger(self.0))
    }
}

impl<'de, 'a, 'b> de::EnumAccess<'de> for Items<'a, 'b> {
    type Error = Error;
    type Variant = Forger<'a, 'b>;

    fn variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<(T::Value, Self::Variant), Error> {
        let variant = U32Deserializer::<Error>::new(self.1 as u32);
        Ok((seed.deserialize(variant)?, Forger(self.0)))
    }
}

impl<'de> de::VariantAccess<'de> for Forger<'_, '_> {
    type Error = Error;

    forge_with! {
        tuple_variant(usize) => |dice, visitor| visitor.visit_seq(Items(dice, usize::MAX));
        struct_variant(&'static [&'static str]) => |dice, visitor| visitor.visit_seq(Items(dice, usize::MAX));
    }

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(self)
    }
}
