//! What a client takes from a response's head.

use http::StatusCode;

#[derive(Clone, Copy, Debug)]
pub struct ResponseHead {
    pub status: StatusCode,
    /// Its answer is not in the ID table, and cannot be resumed.
    pub is_unlogged: bool,
}

impl ResponseHead {
    pub fn new<'a>(
        status: StatusCode,
        mut headers: impl Iterator<Item = (&'a [u8], &'a [u8])>,
    ) -> Self {
        let is_unlogged = headers.any(|it| it == (b"x-baton-resumable", b"false"));
        Self { status, is_unlogged }
    }
}
