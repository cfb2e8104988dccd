//! Samples of all that is sent or logged. Each has three lines: the variants that it is there for, its bytes, and their meaning.
//!
//! They are forged, so a new kind of message gets its samples without a line here.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use embedps_protocol::codec::{self, Message};
use embedps_protocol::disk::{CheckpointHead, Record};
use embedps_protocol::layout::Layout;
use embedps_protocol::peer::{Frame, Hello, Note, Stripe};
use embedps_protocol::{Entry, HashRange, Level, Levels, Ranges, Request, Response, ShardId, Tenure};
use embedps_table::{Piece, mix};
use serde::{Deserialize, Serialize};

use super::frozen;
use crate::dice::Dice;
use crate::forge::forge;

/// That of the last release. A later one may still gain variants.
const NEWEST_FROZEN: Level = Level::THIRD;
const TRIES_TO_CHECK: u64 = 5_000;
const TRIES_TO_FREEZE: u64 = 200_000;

/// Its fields by name, and then its payloads.
fn meaning(message: &mut impl Message) -> String {
    let mut text = ron::to_string(message).unwrap();
    message.payloads(&mut |payload| text += &format!(" +{}", hex::encode(payload)));
    text
}

/// Each name in a meaning, with the kind of thing that follows it. So every field gets samples that are empty and full, or short and long.
fn shapes(meaning: &str) -> impl Iterator<Item = String> {
    meaning.match_indices(':').map(|(at, _)| {
        let name = meaning[..at].rsplit(['(', ',', '{']).next().unwrap();
        let name = if name.starts_with(char::is_lowercase) { name } else { "" };
        let value = meaning[at + 1..].trim_start_matches('(');
        let is_empty = ["None", "[]", "{}", "false"].iter().any(|it| value.starts_with(it));
        format!("{name} {is_empty} {}", value.bytes().take_while(u8::is_ascii_digit).count() > 3)
    })
}

/// Keeps the shortest input for each variant and shape, and varies those to reach what lies deeper.
#[derive(Default)]
struct Search {
    /// By variant or shape: the input, and the sample's last two lines.
    best: BTreeMap<String, (Vec<u8>, String)>,
    /// Those that it has met, with their variants.
    enums: BTreeSet<(&'static str, &'static [&'static str])>,
}

impl Search {
    fn run<M: Message>(tries: u64) -> Self {
        let mut search = Self::default();
        for nth in 0..tries {
            let mut draws = (0..).map(|draw| mix(nth << 20 | draw) as usize);
            let mut below = |bound: usize| draws.next().unwrap() % bound;
            let parent = search.best.values().nth(below(search.best.len() + 1));
            let mut input = parent.map_or_else(Vec::new, |(input, _)| input.clone());
            let (at, span) = (below(input.len() + 1), 1 << below(9));
            let end = input.len().min(at + if below(2) == 0 { span } else { below(2 * span) });
            let most = [1, 256, 256][below(3)];
            input.splice(at..end, (0..span).map(|_| below(most) as u8));
            search.offer::<M>(input);
        }
        search
    }

    fn offer<M: Message>(&mut self, input: Vec<u8>) {
        let mut dice = Dice::new(&input);
        let message = forge::<M>(&mut dice);
        self.enums.extend(dice.drawn.iter().map(|&(name, variants, _)| (name, variants)));
        let Some(mut message) = message else { return };
        let mut count = 0;
        message.payloads(&mut |payload| {
            count += 1;
            *payload = Bytes::from(vec![count as u8; count]);
        });
        let bytes = codec::encode_in(Layout::of(NEWEST_FROZEN), message).to_bytes();
        let Ok(mut message) = codec::decode::<M>(bytes.clone()) else { return };
        let text = meaning(&mut message);
        let lines = format!("{}\n{text}", hex::encode(bytes));
        let variants = dice.drawn.iter().map(|(name, variants, nth)| format!("{name}::{}", variants[*nth]));
        for feature in variants.chain(shapes(&text)) {
            if self.best.get(&feature).is_none_or(|(_, known)| lines.len() < known.len()) {
                self.best.insert(feature, (input[..input.len() - dice.left()].to_vec(), lines.clone()));
            }
        }
    }

    /// Without the samples that would show only what is `shown`.
    fn file(&self, shown: &BTreeSet<String>) -> String {
        let mut samples = BTreeMap::<&str, String>::new();
        for (feature, (_, lines)) in self.best.iter().filter(|(feature, _)| !shown.contains(*feature)) {
            let title = samples.entry(lines).or_insert_with(|| "#".into());
            if feature.contains("::") {
                *title += &format!(" {feature}");
            }
        }
        samples.iter().map(|(lines, title)| format!("{title}\n{lines}\n")).collect()
    }
}

#[derive(Serialize, Deserialize)]
struct Tiling(Ranges);

impl Message for Tiling {}

/// No search would find ranges that tile.
fn uneven_ranges() -> String {
    let range = |first, last| HashRange { first, last };
    let pending = Tenure::Pending { parent: ShardId(0), range: range(500, 999) };
    let tenures =
        vec![Tenure::Owns(range(0, 999)), Tenure::Abandoned, Tenure::Owns(range(1000, u64::MAX)), pending];
    let mut sample = Tiling(Ranges::new(tenures).unwrap());
    let (text, bytes) = (meaning(&mut sample), hex::encode(codec::encode(sample).to_bytes()));
    format!("# Encoded::Listed Tenure::Owns Tenure::Pending Tenure::Abandoned\n{bytes}\n{text}\n")
}

fn check<M: Message>(name: &str, shown: &mut BTreeSet<String>) {
    check_with::<M>(name, "", shown);
}

/// Adds to `shown` the variants and shapes that the type's samples have.
fn check_with<M: Message>(name: &str, given: &str, shown: &mut BTreeSet<String>) {
    for level in (1..=NEWEST_FROZEN.0).map(Level) {
        let given = if level == Level::FIRST { given } else { "" };
        let file = frozen(level, name, || Search::run::<M>(TRIES_TO_FREEZE).file(shown) + given);
        let lines = Vec::from_iter(file.lines());
        let (samples, []) = lines.as_chunks() else { panic!("a sample has three lines") };
        assert!(level > Level::FIRST || !samples.is_empty(), "no {name} could be forged");
        for [title, bytes, text] in samples {
            let place = format!("a {name} of level {level} has changed: {title} {text}");
            let encoded = hex::decode(bytes).unwrap();
            let layout = codec::layout_of(&encoded);
            let mut message: M = codec::decode(encoded.into()).expect(&place);
            // A variant's fields may have moved into a struct, which changes no byte.
            let flat = |text: &str| text.replace(['(', ')'], "");
            assert_eq!(flat(&layout.during(|| meaning(&mut message))), flat(text), "{place}");
            assert_eq!(hex::encode(codec::encode_in(layout, message).to_bytes()), *bytes, "{place}");
            shown.extend(title.split(' ').map(String::from).chain(shapes(text)));
        }
    }
    if Levels::OURS.newest > NEWEST_FROZEN {
        return;
    }
    let enums = Search::run::<M>(TRIES_TO_CHECK).enums;
    let variants =
        enums.iter().flat_map(|(name, variants)| variants.iter().map(move |it| format!("{name}::{it}")));
    let new = Vec::from_iter(variants.filter(|it| !shown.contains(it)));
    assert!(new.is_empty(), "no level has a {name} with {new:?}");
}

/// Parts come before the messages that hold them, so their samples are short.
#[test]
fn every_message_keeps_its_bytes_and_belongs_to_a_level() {
    let shown = &mut BTreeSet::new();
    check_with::<Tiling>("ranges", &uneven_ranges(), shown);
    check::<Hello>("hello", shown);
    check::<Stripe>("stripe", shown);
    check::<Piece>("piece", shown);
    check::<Entry>("entry", shown);
    check::<CheckpointHead>("checkpoint-head", shown);
    check::<Record>("record", shown);
    check::<Request>("request", shown);
    check::<Response>("response", shown);
    check::<Note>("note", shown);
    check::<Frame>("frame", shown);
}
