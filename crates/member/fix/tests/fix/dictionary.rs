//! Every kind of message that the acceptor sends, against the standard dictionary and the example's.

use std::{
    collections::{BTreeSet, HashMap},
    fs,
    process::Command,
};

use quick_xml::{Reader, events::Event};
use vireo_fix::codec::is_valid_message_type;
use vireo_gateway::api::{Failure, ObligationStep, QuoteState, TradeStage};
use vireo_protocol::Side;
use vireo_prover::testing::{BOND_ID, FX_ID};

use crate::{
    fixture::*,
    netting::emit_netted_request,
    quotes::{REQUEST_ID, emit_request, emit_state},
    wire::Fields,
};

const REPOSITORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../..");

#[derive(Default)]
struct Element {
    name: String,
    attributes: HashMap<String, String>,
    children: Vec<Element>,
}

impl Element {
    fn read_children(reader: &mut Reader<&[u8]>) -> Vec<Self> {
        let mut children = Vec::new();
        loop {
            let (start, has_children) = match reader.read_event().unwrap() {
                Event::Start(start) => (start, true),
                Event::Empty(start) => (start, false),
                Event::End(_) | Event::Eof => return children,
                _ => continue,
            };
            let attributes = start.attributes().map(Result::unwrap);
            children.push(Self {
                name: start.name().as_ref().to_owned(),
                attributes: attributes
                    .map(|item| (item.key.as_ref().to_owned(), item.value.into_owned()))
                    .collect(),
                children: if has_children { Self::read_children(reader) } else { Vec::new() },
            });
        }
    }

    fn get_section(&self, name: &str) -> &Self {
        self.children.iter().find(|child| child.name == name).expect(name)
    }

    fn get_child(&self, attribute: &str, value: &str) -> &Self {
        self.children.iter().find(|child| child.attributes[attribute] == value).expect(value)
    }
}

/// A field of a message or of a repeating group.
struct Rule<'a> {
    tag: u32,
    definition: &'a Element,
    is_required: bool,
    /// Not empty for the count of a repeating group.
    entry_rules: Vec<Rule<'a>>,
}

pub struct Dictionary(Element);

impl Dictionary {
    pub fn load_standard() -> Self {
        let output = Command::new(format!("{REPOSITORY}/scripts/fetch-fix-dictionary.sh")).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Self::load(str::from_utf8(&output.stdout).unwrap().trim())
    }

    fn load(path: &str) -> Self {
        Self(Element::read_children(&mut Reader::from_str(&fs::read_to_string(path).unwrap())).remove(0))
    }

    pub fn list_tags(&self) -> impl Iterator<Item = u32> {
        self.0.get_section("fields").children.iter().map(|field| field.attributes["number"].parse().unwrap())
    }

    fn list_rules<'a>(&'a self, parent: &Element, is_parent_required: bool) -> Vec<Rule<'a>> {
        // The specification and QuickFIX/J require a group that is all of a required component. QuickFIX does not.
        let is_wrapper = parent.name == "component" && parent.children.len() == 1;
        let list_child_rules = |child: &Element| {
            let name = &child.attributes["name"];
            let is_required = is_parent_required && (is_wrapper || child.attributes["required"] == "Y");
            if child.name == "component" {
                return self
                    .list_rules(self.0.get_section("components").get_child("name", name), is_required);
            }
            let definition = self.0.get_section("fields").get_child("name", name);
            let tag = definition.attributes["number"].parse().unwrap();
            vec![Rule { tag, definition, is_required, entry_rules: self.list_rules(child, true) }]
        };
        parent.children.iter().flat_map(list_child_rules).collect()
    }

    fn check_message(&self, message: &Fields) -> Result<(), String> {
        let body = self.0.get_section("messages").get_child("msgtype", message.get_value(35));
        let mut fields = &message.0[..];
        check_fields(&self.list_rules(self.0.get_section("header"), true), &mut fields, false)?;
        check_fields(&self.list_rules(body, true), &mut fields, false)?;
        fields
            .first()
            .map_or(Ok(()), |(tag, _)| Err(format!("tag {tag} is undefined, repeated or out of order")))
    }
}

/// Consumes the leading `fields` that `rules` allow. Those of a group's entry must be in the order of `rules`.
fn check_fields(rules: &[Rule], fields: &mut &[(u32, String)], is_entry: bool) -> Result<(), String> {
    let mut indexes = BTreeSet::new();
    while let Some(((tag, value), rest)) = fields.split_first()
        && let Some(index) = rules.iter().position(|rule| rule.tag == *tag)
        && (!is_entry || indexes.last() < Some(&index))
        && indexes.insert(index)
    {
        *fields = rest;
        let Rule { definition, entry_rules, .. } = &rules[index];
        if !is_valid_value(definition, value) {
            return Err(format!("tag {tag} has an invalid value"));
        }
        if !entry_rules.is_empty() {
            (0..value.parse().unwrap()).try_for_each(|_| check_fields(entry_rules, fields, true))?;
        }
    }
    let is_missing =
        |&index: &usize| (rules[index].is_required || (is_entry && index == 0)) && !indexes.contains(&index);
    (0..rules.len())
        .find(is_missing)
        .map_or(Ok(()), |index| Err(format!("tag {} is missing", rules[index].tag)))
}

fn is_valid_value(definition: &Element, value: &str) -> bool {
    match definition.attributes["type"].as_str() {
        _ if !definition.children.is_empty() => {
            definition.children.iter().any(|item| item.attributes["enum"] == value)
        }
        "INT" => value.parse::<i64>().is_ok(),
        "LENGTH" | "NUMINGROUP" | "SEQNUM" => value.parse::<u64>().is_ok(),
        "AMT" | "PRICE" | "QTY" => value.parse::<f64>().is_ok() && !value.contains(char::is_alphabetic),
        "LOCALMKTDATE" => jiff::civil::Date::strptime("%Y%m%d", value).is_ok(),
        "UTCTIMESTAMP" => jiff::civil::DateTime::strptime("%Y%m%d-%H:%M:%S%.f", value).is_ok(),
        "CHAR" | "BOOLEAN" => value.len() == 1,
        _ => !value.is_empty(),
    }
}

fn collect_outbound_messages() -> Vec<Fields> {
    let mut fixture = Fixture::new();
    let (mut client, mut dealer) = (fixture.start_session(CLIENT), fixture.start_session(DEALER));
    for (name, order) in [("bond", BOND_ORDER), ("fx", FX_ORDER), ("package", PACKAGE_ORDER)] {
        let order_ids @ [settled, rejected, failed, cancelled] =
            &[0, 1, 2, 3].map(|index| format!("{name}{index}"));
        order_ids
            .iter()
            .for_each(|id| fixture.send_message(&mut client, &format!("{order}|11={id}|20001=O")));
        fixture.run_until_idle();
        for (order_id, stage) in [(settled, SETTLED), (rejected, REJECTED)] {
            fixture.gateway.start_trade(order_id, "1.25");
            fixture.gateway.advance_trade(order_id, TradeStage::Defended);
            fixture.gateway.advance_trade(order_id, stage);
        }
        for order_id in [settled, cancelled, "unknown"] {
            fixture.send_message(&mut client, &format!("35=F|11=cancel-{order_id}|41={order_id}"));
            fixture.send_message(&mut client, &format!("35=H|11={order_id}|790=R"));
        }
        fixture.gateway.fail_order(failed, Failure::NoTrade, false);
        fixture.run_until_idle();
        fixture.gateway.fail_order(failed, Failure::NoTrade, true);
        fixture.gateway.fail_order(cancelled, Failure::Cancelled, true);
        fixture.send_message(&mut client, &format!("{order}|11=refused|59=1"));
        for (index, step) in [ObligationStep::Settled, ObligationStep::Cancelled, ObligationStep::Released]
            .into_iter()
            .enumerate()
        {
            let order_id = format!("netted-{name}{index}");
            fixture.send_message(&mut client, &format!("{order}|11={order_id}|63=2"));
            fixture.run_until_idle();
            fixture.gateway.start_trade(&order_id, "1.25");
            fixture.gateway.advance_obligations(&[&order_id], step);
        }
    }
    for lines in
        [&[(BOND_ID, Side::Buy), (FX_ID, Side::Sell)][..], &[(BOND_ID, Side::Buy)], &[(FX_ID, Side::Buy)]]
    {
        emit_netted_request(&mut fixture, lines, "2027-02-01");
        emit_request(&mut fixture, lines, "reference");
        fixture.run_until_idle();
        fixture.send_message(&mut dealer, &format!("35=S|131={REQUEST_ID}|117=Q1|55=EUR/USD|133=1.25"));
    }
    [QuoteState::Lost, QuoteState::Late].into_iter().for_each(|state| emit_state(&mut fixture, state));
    fixture.run_until_idle();
    fixture.send_message(&mut dealer, &format!("35=S|131={REQUEST_ID}|117=Q1|55=EUR/USD|133=1.25|97=Y"));
    fixture.send_message(&mut client, "35=R|131=P1|146=1|55=EUR/USD|54=2|38=1000|15=USD");
    fixture.roll_date("2027-02-02");
    fixture.run_until_idle();
    for fields in ["35=1|112=ping", "35=ZZ", "35=G|11=A", "35=0|9999=1", "35=2|7=1|16=0"] {
        fixture.send_message(&mut client, fields);
    }
    fixture.run_until_idle();
    fixture.advance_time(2_000);
    client.next_sequence = 1;
    ["35=A|98=0|108=30|141=Y", "35=5"]
        .into_iter()
        .for_each(|fields| fixture.send_message(&mut client, fields));
    fixture.run_until_idle();
    [client, dealer].iter().flat_map(|peer| fixture.take_messages(peer)).collect()
}

#[test]
fn send_only_messages_that_the_standard_dictionary_and_the_example_dictionary_accept() {
    let messages = collect_outbound_messages();
    let message_types: BTreeSet<_> = messages.iter().map(|message| message.get_value(35)).collect();
    assert_eq!(message_types, "0 1 3 4 5 8 9 A AI AJ AK R S j".split(' ').collect());
    for pattern in ["35=R|63=6", "150=F|58=booked", "150=I|58=failing", "150=H|58=cancelled"] {
        assert!(messages.iter().any(|message| message.matches_pattern(pattern)), "no message has {pattern}");
    }
    let standard = Dictionary::load_standard();
    for dictionary in [&standard, &Dictionary::load(&format!("{REPOSITORY}/examples/fix/dictionary.xml"))] {
        messages
            .iter()
            .for_each(|message| assert_eq!(dictionary.check_message(message), Ok(()), "{message:?}"));
    }

    let mut confirmation = messages.into_iter().find(|message| message.matches_pattern("35=AK")).unwrap();
    confirmation.0.retain(|(tag, _)| *tag != 711);
    assert_eq!(standard.check_message(&confirmation), Err("tag 711 is missing".to_owned()));
}

#[test]
fn tell_an_invalid_message_type_from_an_unsupported_one() {
    let dictionary = Dictionary::load_standard();
    let messages = &dictionary.0.get_section("messages").children;
    let codes = ["", "A", "B", "C"]
        .into_iter()
        .flat_map(|prefix| ('!'..='z').map(move |last| format!("{prefix}{last}")));
    assert_eq!(
        codes.filter(|code| code != "U" && is_valid_message_type(code)).collect::<BTreeSet<_>>(),
        messages.iter().map(|message| message.attributes["msgtype"].clone()).collect()
    );

    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    ["35=ZZ", "35=V", "35=U1"].into_iter().for_each(|fields| fixture.send_message(&mut client, fields));
    fixture.expect_messages(&client, &["35=3|45=2|372=ZZ|373=11", "35=j|372=V|380=3", "35=j|372=U1|380=3"]);
}
