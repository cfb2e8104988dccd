//! No bytes make the decoder panic, and whatever it accepts survives being sent on.

use std::fmt::Debug;

use bytes::Bytes;
use embedps_protocol::codec::{Message, decode, encode, encode_in};
use embedps_protocol::layout::Layout;
use embedps_protocol::peer::Frame;
use embedps_protocol::{Request, Response};

use crate::dice::Dice;
use crate::forge::{forge, mutate};

/// Decodes the bytes as each kind of message, and uses them to forge and harm one of each.
pub fn attack_wire(input: &[u8]) {
    attack::<Request>(input);
    attack::<Response>(input);
    attack::<Frame>(input);
}

fn attack<M: Message + Clone + Debug>(input: &[u8]) {
    let dice = &mut Dice::new(input);
    let raw = decode::<M>(Bytes::copy_from_slice(input));
    let framed = decode::<M>([&(input.len() as u32).to_le_bytes(), input].concat().into());
    raw.into_iter().chain(framed).for_each(check_round_trip);
    if let Some(mut message) = forge::<M>(dice) {
        message.payloads(&mut |payload| *payload = vec![dice.byte(); dice.below(5)].into());
        let harmed = decode::<M>(dice.harm(&encode(message.clone()).to_bytes()));
        harmed.into_iter().chain(mutate(dice, message.clone())).chain([message]).for_each(check_round_trip);
    }
}

fn check_round_trip<M: Message + Clone + Debug>(message: M) {
    let sent: M = decode(encode(message.clone()).to_bytes()).expect("what was encoded decodes");
    // Only these have their layout from the cluster's level, and so leave out the fields of later ones. Births of 0 are implied.
    let text = format!("{message:?}");
    if message.layout() == Layout::Fourth
        || !["Frame {", "Report(", "Recover(", "births: [0"].iter().any(|it| text.contains(it))
    {
        assert_eq!(format!("{sent:?}"), text);
    }
    let back: M =
        decode(encode_in(Layout::Fourth, message.clone()).to_bytes()).expect("also with all fields");
    // As text, because a NaN does not equal itself.
    assert_eq!(format!("{back:?}"), format!("{message:?}"));
}
