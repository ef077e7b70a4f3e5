//! Kafka requests and responses on a non-blocking socket, without tasks, locks or timers.

use std::io::{ErrorKind, Read, Write};

use anyhow::{Context, bail, ensure};
use bytes::{Buf, BufMut, BytesMut};
use forklog_kafka::protocol::messages::{RequestHeader, ResponseHeader};
use forklog_kafka::protocol::protocol::{Decodable, Encodable, HeaderVersion, Request, StrBytes};
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};

const LENGTH_SIZE: usize = size_of::<u32>();

/// It carries one version of one API.
pub struct Connection {
    stream: TcpStream,
    /// That of the next request.
    header: RequestHeader,
    next_response_id: i32,
    input: BytesMut,
    output: BytesMut,
}

impl Connection {
    pub fn open(address: &str, client_id: String, version: i16) -> anyhow::Result<Self> {
        let stream = std::net::TcpStream::connect(address)
            .with_context(|| format!("cannot connect to {address}"))?;
        stream.set_nodelay(true)?;
        stream.set_nonblocking(true)?;
        let header = RequestHeader::default()
            .with_request_api_version(version)
            .with_client_id(Some(StrBytes::from_string(client_id)));
        let (input, output) = Default::default();
        Ok(Self { stream: TcpStream::from_std(stream), header, next_response_id: 0, input, output })
    }

    pub fn register(&mut self, registry: &Registry, token: Token) -> std::io::Result<()> {
        registry.register(&mut self.stream, token, Interest::READABLE | Interest::WRITABLE)
    }

    pub fn get_in_flight_count(&self) -> usize {
        (self.header.correlation_id - self.next_response_id) as usize
    }

    pub fn queue_request<R: Request>(&mut self, request: &R) -> anyhow::Result<()> {
        let (start, version) = (self.output.len(), self.header.request_api_version);
        self.output.put_u32(0);
        self.header.request_api_key = R::KEY;
        self.header.encode(&mut self.output, R::header_version(version))?;
        request.encode(&mut self.output, version)?;
        let length = (self.output.len() - start - LENGTH_SIZE) as u32;
        self.output[start..][..LENGTH_SIZE].copy_from_slice(&length.to_be_bytes());
        self.header.correlation_id += 1;
        Ok(())
    }

    /// Writes as much of the queued requests as the socket accepts.
    pub fn write_output(&mut self) -> anyhow::Result<()> {
        while !self.output.is_empty() {
            match self.stream.write(&self.output) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                result => self.output.advance(result?),
            }
        }
        Ok(())
    }

    /// Reads all available bytes. A short read proves that the socket is empty, which saves a call.
    pub fn read_input(&mut self, buffer: &mut [u8]) -> anyhow::Result<()> {
        loop {
            let length = match self.stream.read(buffer) {
                Ok(0) => bail!("the node closed the connection"),
                Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
                result => result?,
            };
            self.input.extend_from_slice(&buffer[..length]);
            if length < buffer.len() {
                return Ok(());
            }
        }
    }

    /// Returns the next response, if `read_input` has read all of it.
    pub fn take_response<T: Decodable + HeaderVersion>(&mut self) -> anyhow::Result<Option<T>> {
        let Some(prefix) = self.input.first_chunk() else { return Ok(None) };
        let end = LENGTH_SIZE + u32::from_be_bytes(*prefix) as usize;
        if self.input.len() < end {
            return Ok(None);
        }
        let mut frame = self.input.split_to(end).freeze();
        frame.advance(LENGTH_SIZE);
        let (expected_id, version) = (self.next_response_id, self.header.request_api_version);
        let id = ResponseHeader::decode(&mut frame, T::header_version(version))?.correlation_id;
        ensure!(id == expected_id, "expected correlation ID {expected_id}, but received {id}");
        self.next_response_id += 1;
        T::decode(&mut frame, version).map(Some)
    }
}
