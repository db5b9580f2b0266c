//! Delays the consensus messages between correct nodes, so that the liars' messages reach each node first.

use std::{io, net::SocketAddr, time::Duration};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    runtime::Runtime,
    sync::mpsc,
    time::{Instant, sleep_until},
};
use vireo_runtime::{Addresses, read_json, write_json};

use crate::{fixtures::create_node_key, network::Network};

const LINK_DELAY: Duration = Duration::from_millis(200);

/// Makes the nodes that start later dial `correct_nodes` through relays, which run until the result is dropped.
///
/// The liars do not read the address file, so their links stay direct.
pub fn delay_links(network: &Network, correct_nodes: &[usize]) -> Runtime {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let addresses_file = &network.get_config(0).addresses_file;
    let mut addresses: Addresses = read_json(addresses_file).unwrap();
    for &index in correct_nodes {
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let key = create_node_key(index).get_public_key();
        addresses.consensus.insert(key, listener.local_addr().unwrap().to_string());
        runtime
            .spawn(relay_connections(listener, network.get_config(index).consensus_listen_address.unwrap()));
    }
    write_json(addresses_file, &addresses).unwrap();
    runtime
}

async fn relay_connections(listener: TcpListener, address: SocketAddr) -> io::Result<()> {
    loop {
        let (inbound, _) = listener.accept().await?;
        let Ok(outbound) = TcpStream::connect(address).await else { continue };
        let [(inbound_reader, inbound_writer), (outbound_reader, outbound_writer)] =
            [inbound, outbound].map(TcpStream::into_split);
        tokio::spawn(forward_bytes(inbound_reader, outbound_writer));
        tokio::spawn(forward_bytes(outbound_reader, inbound_writer));
    }
}

async fn forward_bytes(mut reader: OwnedReadHalf, mut writer: OwnedWriteHalf) -> io::Result<()> {
    let (sender, mut receiver) = mpsc::channel(1024);
    tokio::spawn(async move {
        let mut buffer = [0; 4096];
        while let Ok(byte_count @ 1..) = reader.read(&mut buffer).await
            && sender.send((Instant::now() + LINK_DELAY, buffer[..byte_count].to_vec())).await.is_ok()
        {
        }
    });
    while let Some((due_at, bytes)) = receiver.recv().await {
        sleep_until(due_at).await;
        writer.write_all(&bytes).await?;
    }
    Ok(())
}
