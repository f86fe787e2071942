//! Asks a server's health endpoint whether it is ready.

use std::{
    io::{self, Read, Write},
    net::{SocketAddr, TcpStream},
    time::Duration,
};

const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) fn is_ready(address: SocketAddr) -> bool {
    let read_status_line = || -> io::Result<[u8; 12]> {
        let mut stream = TcpStream::connect_timeout(&address, PROBE_TIMEOUT)?;
        stream.set_read_timeout(Some(PROBE_TIMEOUT))?;
        stream.write_all(
            b"GET /health/ready HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n",
        )?;
        let mut status_line = [0; 12];
        stream.read_exact(&mut status_line)?;
        Ok(status_line)
    };
    read_status_line().is_ok_and(|status_line| status_line.ends_with(b" 200"))
}
