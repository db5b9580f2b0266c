use rand::{RngExt, SeedableRng, rngs::ChaCha12Rng, seq::IndexedRandom};
use vireo_fix::{
    Input,
    codec::{Body, Header, MAX_BODY_BYTES, Message, MessageType, UtcTimestamp, find_frame_length},
};

use crate::{
    fixture::*,
    wire::{append_checksum, create_frame},
};

const SAMPLES: [&str; 10] = [
    "35=D|11=A1|55=EUR/USD|54=1|38=100|40=2|44=1.1|453=1|448=dealer-0|452=35|354=3|355=a|b|58=text",
    "35=AB|11=A2|54=B|555=2|600=EUR/USD|624=1|687=1|600=[N/A]|602=US91282CLF67|624=2|687=1|566=99-16+|40=2",
    "35=H|11=A1|790=R|55=EUR/USD|54=1",
    "35=S|131=0101010101010101010101010101010101010101010101010101010101010101|117=Q|55=EUR/USD|133=1",
    "35=2|7=1|16=0",
    "35=4|43=Y|123=Y|36=999999999999999999",
    "35=1|112=1",
    "35=0|112=2",
    "35=A|98=0|108=30|141=Y",
    "35=5",
];
const FRAGMENTS: [&[u8]; 10] = [
    b"\x01",
    b"=",
    b"0",
    b"-1",
    b"\xff",
    b"18446744073709551615",
    b"\x0195=9\x0196=",
    b"\x01555=",
    b"\x0135=A",
    b".",
];

fn mutate_bytes(bytes: &mut Vec<u8>, rng: &mut ChaCha12Rng) {
    for _ in 0..rng.random_range(0..3) {
        let start = rng.random_range(0..=bytes.len());
        let end = bytes.len().min(start + rng.random_range(0..6));
        let replacement = match rng.random_range(0..4) {
            0 => Vec::new(),
            1 => vec![rng.random()],
            2 => bytes[rng.random_range(0..=start)..start].to_vec(),
            _ => FRAGMENTS.choose(rng).unwrap().to_vec(),
        };
        bytes.splice(start..end, replacement);
    }
}

/// Mutates the body and frames it correctly, so that most inputs reach the field parser.
fn create_mutated_frame(fields: &str, rng: &mut ChaCha12Rng) -> Vec<u8> {
    let mut body = format!("{fields}|").replace('|', "\x01").into_bytes();
    mutate_bytes(&mut body, rng);
    let mut frame =
        append_checksum([format!("8=FIX.4.4\x019={}\x01", body.len()).into_bytes(), body].concat());
    if rng.random_ratio(1, 10) {
        mutate_bytes(&mut frame, rng);
    }
    frame
}

#[test]
fn encode_the_same_frame_as_the_reference_framing() {
    let header = Header {
        sender: "VIREO",
        target: "C1",
        sequence: 7,
        sending_time: UtcTimestamp(1_801_137_600_050),
        original_sending_time: Some(UtcTimestamp(0)),
        is_possible_resend: true,
    };
    let mut frame = Vec::new();
    Body::new(MessageType::Logout)
        .add_field(112, "")
        .add_field(58, "a\x01b")
        .encode_frame(&header, &mut frame);
    assert_eq!(
        frame,
        create_frame(
            "35=5|49=VIREO|56=C1|34=7|43=Y|97=Y|52=20270128-12:00:00.050|122=19700101-00:00:00.000|58=a b"
        )
    );
}

#[test]
fn parse_timestamps_of_each_precision() {
    for (text, expected) in [
        ("20270128-12:00:00", Some(1_801_137_600_000)),
        ("20270128-12:00:00.050", Some(1_801_137_600_050)),
        ("20270128-12:00:00.050999999", Some(1_801_137_600_050)),
        ("20270230-12:00:00", None),
        ("19690101-00:00:00", None),
    ] {
        assert_eq!(UtcTimestamp::parse(text), expected.map(UtcTimestamp), "{text}");
    }
}

#[test]
fn read_a_data_field_by_its_length() {
    let frame = create_frame("35=D|354=7|355=x|44=1||38=5");
    let message = Message::parse(&frame).unwrap();
    assert_eq!((message.find_text(44), message.get_number(38)), (Ok(None), Ok(5)));
}

#[test]
fn parse_mutated_frames_without_losing_or_inventing_bytes() {
    let (mut rng, mut parsed_count) = (ChaCha12Rng::seed_from_u64(1), 0);
    for _ in 0..200_000 {
        let bytes = create_mutated_frame(SAMPLES.choose(&mut rng).unwrap(), &mut rng);
        let Ok(Some(length)) = find_frame_length(&bytes) else { continue };
        assert!(length <= MAX_BODY_BYTES + 32);
        assert_eq!(find_frame_length(&bytes[..rng.random_range(0..length)]), Ok(None));
        let Some(message) = Message::parse(&bytes[..length]) else { continue };
        let mut rest = &bytes[..length - 7];
        for (tag, value) in message.list_fields() {
            let (digits, tail) = rest.split_at(rest.iter().position(|byte| *byte == b'=').unwrap());
            assert_eq!(str::from_utf8(digits).unwrap().parse(), Ok(*tag));
            rest = tail[1..].strip_prefix(*value).unwrap().strip_prefix(b"\x01").unwrap();
        }
        assert!(rest.is_empty());
        parsed_count += 1;
    }
    assert!(parsed_count > 50_000, "only {parsed_count} frames were parsed");
}

#[test]
fn answer_mutated_messages_with_valid_frames_in_sequence() {
    let (mut rng, mut fixture) = (ChaCha12Rng::seed_from_u64(2), Fixture::with_generation_bytes(4096));
    let mut client = Peer { member: CLIENT, connection: 0, next_sequence: 1 };
    for connection_index in 0..5_000 {
        client.next_sequence = 1;
        fixture.log_on(&mut client, "|141=Y");
        fixture.advance_time(2_000);
        fixture.run_until_idle();
        let mut next_expected = 1;
        for round in 0..5 {
            for message in fixture.take_messages(&client) {
                next_expected = if message.matches_pattern("35=A") { 1 } else { next_expected };
                if message.matches_pattern("43=") {
                    assert_eq!(message.get_value(34).parse(), Ok(next_expected));
                    next_expected += 1;
                }
                if round == 0 && message.matches_pattern("35=1") {
                    fixture.send_message(&mut client, &format!("35=0|112={}", message.get_value(112)));
                }
            }
            let sample = SAMPLES.choose(&mut rng).unwrap().replace("11=", &format!("11={connection_index}"));
            let fields = fixture.add_header(&client, client.next_sequence, &sample);
            client.next_sequence += 1;
            fixture
                .deliver_input(Input::Received(client.connection, create_mutated_frame(&fields, &mut rng)));
            fixture.run_until_idle();
        }
        fixture.close_connection(client.connection);
        fixture.run_until_idle();
    }
    assert!(fixture.gateway.orders.len() > 10);
}
