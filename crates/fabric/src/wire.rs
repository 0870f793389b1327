//! Writes as they travel from a sender to a NIC: a fixed header, and then the page.

use std::io;

use baton_pool::{Generation, Incarnation, Key, Page, PageId, Ticket};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::verbs::Epoch;

/// Everything that a sender claims about one write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Write {
    pub incarnation: Incarnation,
    pub key: Key,
    pub epoch: Epoch,
    /// Which of the ticket's pages this is.
    pub position: usize,
    pub page: Page,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Packet<'a> {
    Write(Write, &'a [u8]),
    /// The sender will write no more under this key.
    End(Key),
}

#[derive(FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned, Default)]
#[repr(C)]
struct Header {
    key: [u8; 16],
    incarnation: U64,
    epoch: U64,
    generation: U64,
    page: U32,
    position: U32,
    /// Zero marks the end of a ticket's writes.
    length: U32,
}

pub const HEADER_BYTES: usize = size_of::<Header>();

impl Write {
    pub fn new(ticket: &Ticket, epoch: Epoch, position: usize) -> Self {
        let page = ticket.pages[position];
        Self { incarnation: ticket.incarnation, key: ticket.key, epoch, position, page }
    }
}

impl<'a> Packet<'a> {
    pub fn encode(&self, bytes: &mut Vec<u8>) {
        let (header, payload) = match *self {
            Self::End(key) => (Header { key: key.0, ..Header::default() }, &[][..]),
            Self::Write(write, payload) => {
                let header = Header {
                    key: write.key.0,
                    incarnation: write.incarnation.0.into(),
                    epoch: write.epoch.0.into(),
                    generation: write.page.generation.0.into(),
                    page: write.page.id.0.into(),
                    position: (write.position as u32).into(),
                    length: (payload.len() as u32).into(),
                };
                (header, payload)
            }
        };
        bytes.extend_from_slice(header.as_bytes());
        bytes.extend_from_slice(payload);
    }

    /// Takes the first packet off `bytes`, if all of it is there.
    pub fn decode(bytes: &mut &'a [u8], page_bytes: usize) -> io::Result<Option<Self>> {
        let Ok((header, rest)) = Header::ref_from_prefix(bytes) else { return Ok(None) };
        let (key, length) = (Key(header.key), header.length.get() as usize);
        if length != 0 && length != page_bytes {
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                format!(
                    "a write of {length} bytes to a page of {page_bytes}: give every node the same --page-bytes"
                ),
            ));
        }
        let Some((payload, rest)) = rest.split_at_checked(length) else { return Ok(None) };
        *bytes = rest;
        if payload.is_empty() {
            return Ok(Some(Self::End(key)));
        }
        let write = Write {
            incarnation: Incarnation(header.incarnation.get()),
            key,
            epoch: Epoch(header.epoch.get()),
            position: header.position.get() as usize,
            page: Page {
                id: PageId(header.page.get()),
                generation: Generation(header.generation.get()),
            },
        };
        Ok(Some(Self::Write(write, payload)))
    }
}
