//! The random choices of a worker that runs with `--sampled`.

use baton_model::DRAWS;
use rand::{Rng, SeedableRng, rngs::StdRng};

/// Gives each token's draw. It is the worker's and no request's, so a retry cannot repeat it.
pub(crate) struct Draws(Option<Box<StdRng>>);

impl Draws {
    /// Takes its seed from `entropy`, if it needs one.
    pub(crate) fn new(is_sampled: bool, entropy: &mut StdRng) -> Self {
        Self(is_sampled.then(|| Box::new(StdRng::from_rng(entropy))))
    }

    pub(super) fn next(&mut self) -> u8 {
        self.0.as_mut().map_or(0, |random| random.random_range(0..DRAWS))
    }
}
