//! Which instruction nodes receive the body of a batch.

use vireo_protocol::wire::Envelope;
use vireo_prover::{BodyMessage, CertifiedBatch};

use crate::fixture::*;

#[test]
fn omit_bodies_for_an_unsubscribed_member_until_it_fetches_one_and_serve_no_other_venue() {
    let mut fixture = Fixture::new(1);
    let [member, outsider] =
        [0, 1].map(|venue| fixture.network.configuration.venues[venue].instruction_nodes[1]);
    let certify_batch = |fixture: &mut Fixture| -> CertifiedBatch {
        fixture.submit_bond_order(PROMPT_DEALERS);
        fixture.run_for(300);
        fixture.simulation.take_messages(member)[0].decode().unwrap()
    };
    fixture.simulation.send_message(member, Envelope::new(get_member_key(0), &BodyMessage::Unsubscribe));
    let batch = certify_batch(&mut fixture);
    assert_eq!(batch.body, None);

    let fetch = Envelope::new(get_member_key(0), &BodyMessage::Fetch { roots: vec![batch.certificate.root] });
    [member, outsider].into_iter().for_each(|sender| fixture.simulation.send_message(sender, fetch.clone()));
    fixture.run_for(20);

    let Ok(BodyMessage::Bodies(bodies)) = fixture.simulation.take_messages(member)[0].decode() else {
        panic!("a fetch is answered with bodies");
    };
    assert_eq!(bodies[0].1.compute_digest(), batch.manifest.body_digest);
    assert!(fixture.simulation.take_messages(outsider).is_empty());
    assert!(certify_batch(&mut fixture).body.is_some());
}
