//! Writes as they travel from a sender to a NIC: a fixed header, and then the page.
//!
//! After the handshake each end states its [`Terms`]. Then packets follow, in the same encrypted
//! records as a link's messages or, with [`Encryption::Off`], bare. The NIC answers with
//! [`Acknowledgement`]s. Over [RDMA](crate::rdma), the connection carries no page after the terms.

use std::io;

use baton_pool::{Generation, Incarnation, Key, Page, PageId, Ticket};
use baton_runtime::{Cipher, Connection, Purpose, Secret, Session, Tag, net};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use strum::{Display, EnumString};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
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
pub(crate) struct Header {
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

impl Header {
    pub(crate) fn of_write(write: Write, page_bytes: usize) -> Self {
        Self {
            key: write.key.0,
            incarnation: write.incarnation.0.into(),
            epoch: write.epoch.0.into(),
            generation: write.page.generation.0.into(),
            page: write.page.id.0.into(),
            position: (write.position as u32).into(),
            length: (page_bytes as u32).into(),
        }
    }

    pub(crate) fn key(&self) -> Key {
        Key(self.key)
    }

    /// The write whose page follows, unless this marks an end.
    pub(crate) fn write(&self, page_bytes: usize) -> io::Result<Option<Write>> {
        match self.length.get() as usize {
            0 => Ok(None),
            length if length == page_bytes => Ok(Some(Write {
                incarnation: Incarnation(self.incarnation.get()),
                key: self.key(),
                epoch: Epoch(self.epoch.get()),
                position: self.position.get() as usize,
                page: Page {
                    id: PageId(self.page.get()),
                    generation: Generation(self.generation.get()),
                },
            })),
            length => Err(invalid(format!("a write of {length} bytes to a page of {page_bytes}"))),
        }
    }
}

impl<'a> Packet<'a> {
    pub fn encode(&self, bytes: &mut Vec<u8>) {
        let (header, payload) = match *self {
            Self::End(key) => (Header { key: key.0, ..Header::default() }, &[][..]),
            Self::Write(write, payload) => (Header::of_write(write, payload.len()), payload),
        };
        bytes.extend_from_slice(header.as_bytes());
        bytes.extend_from_slice(payload);
    }

    /// Takes the first packet off `bytes`, if all of it is there.
    pub fn decode(bytes: &mut &'a [u8], page_bytes: usize) -> io::Result<Option<Self>> {
        let Ok((header, rest)) = Header::ref_from_prefix(bytes) else { return Ok(None) };
        let Some(write) = header.write(page_bytes)? else {
            *bytes = rest;
            return Ok(Some(Self::End(header.key())));
        };
        let Some((payload, rest)) = rest.split_at_checked(page_bytes) else { return Ok(None) };
        *bytes = rest;
        Ok(Some(Self::Write(write, payload)))
    }
}

/// The NIC has read that many more bytes of packets. It paces the sender, and proves nothing: the
/// writes may yet be delayed or refused. It is always encrypted.
#[derive(FromBytes, IntoBytes, Immutable, Default)]
#[repr(C)]
pub(crate) struct Acknowledgement {
    bytes: U32,
    tag: Tag,
}

impl Acknowledgement {
    pub(crate) fn seal(bytes: usize, cipher: &mut Cipher) -> Self {
        let mut bytes = U32::new(bytes as u32);
        let tag = cipher.encrypt(bytes.as_mut_bytes());
        Self { bytes, tag }
    }

    pub(crate) fn open(mut self, cipher: &mut Cipher) -> io::Result<usize> {
        cipher.decrypt(self.bytes.as_mut_bytes(), self.tag)?;
        Ok(self.bytes.get() as usize)
    }
}

/// Whether pages are encrypted on their way. The handshake is the same either way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(index_only)]
pub enum Encryption {
    #[default]
    #[n(0)]
    On,
    #[n(1)]
    Off,
}

/// What carries pages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode, Display, EnumString)]
#[cbor(index_only)]
#[strum(serialize_all = "lowercase", parse_err_ty = String, parse_err_fn = no_such_transport)]
pub enum Transport {
    #[default]
    #[n(0)]
    Tcp,
    #[n(1)]
    Rdma,
}

/// What both ends of a connection must agree on.
#[derive(Clone, Copy, Encode, Decode)]
pub struct Terms {
    #[n(0)]
    pub page_bytes: usize,
    #[n(1)]
    pub encryption: Encryption,
    #[n(2)]
    pub transport: Transport,
    /// A sender's own pool, which need not agree. By it a NIC tells its own worker's sender from another.
    #[n(3)]
    pub pool: Option<Incarnation>,
}

impl Terms {
    pub fn tcp(page_bytes: usize, encryption: Encryption) -> Self {
        Self { page_bytes, encryption, transport: Transport::Tcp, pool: None }
    }

    pub fn rdma(page_bytes: usize) -> Self {
        Self { page_bytes, encryption: Encryption::Off, transport: Transport::Rdma, pool: None }
    }

    /// Connects to the NIC that is advertised at `address`, if it has the same terms.
    pub(crate) async fn dial(self, address: &str, secret: &Secret) -> io::Result<Connection> {
        let mut connection = net::dial(address, secret, Purpose::writes_to(address)).await?;
        let agreed = self.agree(&mut connection).await;
        agreed.inspect_err(|error| net::report(address, error)).map(|_| connection)
    }

    /// Each end sends a byte of length, and its terms in CBOR. They are always encrypted, so that
    /// nobody on the path can switch encryption off. Returns the other end's [`Terms::pool`].
    pub async fn agree(self, connection: &mut Connection) -> io::Result<Option<Incarnation>> {
        let Connection { stream, session: Session { sending, receiving } } = connection;
        let mut ours = minicbor::to_vec(self).expect("they are plain data");
        let (length, tag) =
            (u8::try_from(ours.len()).expect("they are short"), sending.encrypt(&mut ours));
        stream.write_all(&[&[length], &ours[..], &tag].concat()).await?;

        let (mut theirs, mut tag) = (vec![0; stream.read_u8().await?.into()], Tag::default());
        stream.read_exact(&mut theirs).await?;
        stream.read_exact(&mut tag).await?;
        receiving.decrypt(&mut theirs, tag)?;
        let theirs = minicbor::decode(&theirs).map_err(|error| format!("unknown terms: {error}"));
        theirs.and_then(|theirs| self.compare(theirs).map(|()| theirs.pool)).map_err(invalid)
    }

    fn compare(self, theirs: Self) -> Result<(), String> {
        if theirs.page_bytes != self.page_bytes {
            return Err(format!(
                "the peer's sealed pages are {} bytes and this node's {}: give every node the same --page-bytes",
                theirs.page_bytes, self.page_bytes
            ));
        }
        if theirs.transport != self.transport {
            return Err(format!(
                "the peer moves pages over {} and this node over {}: give every worker the same --transport",
                theirs.transport, self.transport
            ));
        }
        if theirs.encryption != self.encryption {
            return Err(
                "only one end encrypts pages: give --insecure-plaintext-pages to every worker, or to none".into(),
            );
        }
        Ok(())
    }
}

fn no_such_transport(_: &str) -> String {
    "must be `tcp` or `rdma`".into()
}

fn invalid(reason: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, reason)
}
