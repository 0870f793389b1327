//! How much of the answers that a gateway reads goes in one reply. The gateway asks again for the rest.

use baton_protocol::table::{Piece, Read};
use baton_runtime::{FRAME_BYTES_MAX, encoded_bytes};

use crate::table::Table;
use crate::{PIECE_BYTES_MAX, READS_PER_CALL_MAX};

/// The most bytes of all answers' tokens in a reply.
const READ_BYTES_MAX: usize = 2 << 20;

/// Each read has an equal share for its tokens. A prompt's scores cannot be divided, so they go in
/// turn, and a read whose scores must wait gets only its summary.
pub(super) fn answer(table: &Table, reads: &[Read]) -> Vec<Piece> {
    let share = PIECE_BYTES_MAX.min(READ_BYTES_MAX / reads.len().max(1));
    let (mut pieces, mut bytes) = (Vec::new(), 0);
    for &read in reads.iter().take(READS_PER_CALL_MAX) {
        let takes_scores = bytes < READ_BYTES_MAX;
        let Some(piece) = table.read(read, share, takes_scores) else { continue };
        bytes += encoded_bytes(&piece);
        pieces.push(piece);
        // Summaries have the names of tenants and models, which may be of any length.
        if bytes > FRAME_BYTES_MAX / 2 {
            break;
        }
    }
    pieces
}
