//! A port that passes from one listener to the next.

use std::{net::TcpStream, time::Duration};

use tokio::{net::TcpListener, time::timeout};
use vireo_transport::{bind_listener, bind_shared_listener};

async fn expect_every_connection(listener: &TcpListener) {
    for _ in 0..32 {
        let client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let accepted = timeout(Duration::from_secs(20), listener.accept()).await;
        assert_eq!(
            accepted.expect("another listener has the connection").unwrap().1,
            client.local_addr().unwrap()
        );
    }
}

#[tokio::test]
async fn give_every_connection_to_the_newest_listener() {
    let mut active = bind_shared_listener("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = active.local_addr().unwrap();
    for _ in 0..3 {
        expect_every_connection(&active).await;
        let _paused = std::mem::replace(&mut active, bind_shared_listener(address).unwrap());
        expect_every_connection(&active).await;
    }
}

#[tokio::test]
async fn share_no_port_with_an_ordinary_listener() {
    let any_port = "127.0.0.1:0".parse().unwrap();
    let (shared, ordinary) = (bind_shared_listener(any_port).unwrap(), bind_listener(any_port).unwrap());
    assert!(bind_listener(shared.local_addr().unwrap()).is_err());
    assert!(bind_shared_listener(ordinary.local_addr().unwrap()).is_err());
}
