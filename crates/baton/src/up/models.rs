//! The models of a `baton up`, and how many workers each has.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use baton_protocol::Role;
use clap::ArgAction;

use crate::node::model_name;

#[derive(clap::Args)]
pub struct Models {
    /// How many prefill workers each model has, each with a NIC process. A list, as in `7,2`, has a
    /// number for each model.
    #[arg(long, value_name = "N", default_value = "1", value_delimiter = ',', action = ArgAction::Set)]
    prefill: Vec<u16>,

    /// How many decode workers, likewise. With vLLM, the default is 1.
    #[arg(long, value_name = "N", default_value = "4", value_delimiter = ',', action = ArgAction::Set)]
    #[arg(default_value_if("engine", "vllm", "1"))]
    decode: Vec<u16>,

    /// What clients call the model. Repeat it for several. [default: baton-fake, or --model]
    #[arg(long, value_name = "NAME", value_parser = model_name)]
    served_model_name: Vec<String>,

    /// vLLM's model. Repeat it for several, in the order of their names.
    #[arg(long = "model", value_name = "DIR", required_if_eq("engine", "vllm"))]
    vllm_model: Vec<PathBuf>,

    /// The first fake model's weights. Each further model has the next number.
    #[arg(long, value_name = "N", default_value_t = 0, conflicts_with = "vllm_model")]
    model_seed: u64,
}

pub(super) struct PlannedModel {
    pub(super) name: String,
    /// Its workers give its name. Otherwise only the gateways do.
    pub(super) is_named: bool,
    pub(super) weights: Weights,
    prefill: u16,
    decode: u16,
}

pub(super) enum Weights {
    Seed(u64),
    Vllm(PathBuf),
}

impl Models {
    pub(super) fn are_real(&self) -> bool {
        !self.vllm_model.is_empty()
    }

    /// Each vLLM has so many workers.
    pub(super) fn plan(&self, ranks: u16) -> Result<Vec<PlannedModel>> {
        let count = match self.served_model_name.len() {
            0 => self.vllm_model.len().max(1),
            names => names,
        };
        let (mut models, mut names) = (Vec::new(), BTreeSet::new());
        for index in 0..count {
            let (weights, default_name) = if self.are_real() {
                let directory = nth_of("--model", &self.vllm_model, index, count)?;
                (Weights::Vllm(directory.clone()), directory.display().to_string())
            } else {
                (
                    Weights::Seed(self.model_seed.wrapping_add(index as u64)),
                    baton_model::NAME.into(),
                )
            };
            let name = self.served_model_name.get(index).cloned().unwrap_or(default_name);
            ensure!(
                names.insert(name.clone()),
                "two models are called {name}: give each a --served-model-name of its own"
            );
            models.push(PlannedModel {
                name,
                is_named: count > 1 || !self.served_model_name.is_empty(),
                weights,
                prefill: nth_of("--prefill", &self.prefill, index, count)?.saturating_mul(ranks),
                decode: nth_of("--decode", &self.decode, index, count)?.saturating_mul(ranks),
            });
        }
        Ok(models)
    }
}

impl PlannedModel {
    pub(super) fn workers(&self, role: Role) -> usize {
        usize::from(if role == Role::Prefill { self.prefill } else { self.decode })
    }
}

/// How many prefill workers they have in all, and how many decode.
pub(super) fn count_workers(models: &[PlannedModel]) -> [usize; 2] {
    [Role::Prefill, Role::Decode].map(|role| models.iter().map(|model| model.workers(role)).sum())
}

/// A flag's value for one of `count` models. A single value is for them all.
fn nth_of<'a, T>(flag: &str, values: &'a [T], index: usize, count: usize) -> Result<&'a T> {
    match values.len() {
        1 => Ok(&values[0]),
        given if given == count => Ok(&values[index]),
        given => bail!("{flag} has {given} values: give one, or one for each --served-model-name"),
    }
}
