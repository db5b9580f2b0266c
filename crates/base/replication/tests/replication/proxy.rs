//! A TCP relay that can hold all traffic, as a partition does, and delivers it late afterwards.

use std::{io, net::SocketAddr};

use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::watch,
};

pub async fn relay_connections(listener: TcpListener, target: SocketAddr, is_open: watch::Receiver<bool>) {
    while let Ok((socket, _)) = listener.accept().await {
        tokio::spawn(relay_connection(socket, target, is_open.clone()));
    }
}

async fn relay_connection(
    mut socket: TcpStream,
    target: SocketAddr,
    mut is_open: watch::Receiver<bool>,
) -> io::Result<()> {
    is_open.wait_for(|is_open| *is_open).await.map_err(io::Error::other)?;
    let mut target_socket = TcpStream::connect(target).await?;
    socket.set_nodelay(true)?;
    target_socket.set_nodelay(true)?;
    let ((reader, writer), (target_reader, target_writer)) = (socket.split(), target_socket.split());
    tokio::select! {
        result = copy_bytes(reader, target_writer, is_open.clone()) => result,
        result = copy_bytes(target_reader, writer, is_open) => result,
    }
}

async fn copy_bytes(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    mut is_open: watch::Receiver<bool>,
) -> io::Result<()> {
    let mut buffer = vec![0; 64 << 10];
    loop {
        let result = reader.read(&mut buffer).await;
        is_open.wait_for(|is_open| *is_open).await.map_err(io::Error::other)?;
        match result? {
            0 => return Ok(()),
            byte_count => writer.write_all(&buffer[..byte_count]).await?,
        }
    }
}
