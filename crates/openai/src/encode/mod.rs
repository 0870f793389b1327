//! Turns a body's messages or text into a [`Prompt`], with a tokenizer in this process.

mod writer;

use baton_gateway::Prompt;
use baton_protocol::{Message, Tenant, TokenId, Tokenizer};

use crate::limits::Prefixes;
use crate::{Encoder, Model};

use self::writer::PromptWriter;
pub(crate) use self::writer::SEGMENT_BYTES;

/// A tokenizer, at work for one tenant. It stops early at a prompt that fills the context.
pub struct PromptEncoder<'a> {
    pub(crate) model: &'a Model,
    tokenizer: &'a dyn Tokenizer,
    tenant: Tenant,
    /// Where the segments of earlier prompts are kept.
    prefixes: &'a Prefixes,
    pub(crate) segment_bytes: usize,
}

impl<'a> PromptEncoder<'a> {
    /// `None` if only an engine has the model's tokenizer.
    pub(crate) fn new(model: &'a Model, tenant: Tenant, prefixes: &'a Prefixes) -> Option<Self> {
        let Encoder::Local(tokenizer) = &model.encoder else { return None };
        Some(Self {
            model,
            tokenizer: &**tokenizer,
            tenant,
            prefixes,
            segment_bytes: SEGMENT_BYTES,
        })
    }

    pub(crate) fn context_tokens(&self) -> usize {
        self.tokenizer.context_tokens_max()
    }

    pub(crate) fn chat<'m>(
        &self,
        salt: &str,
        mut messages: impl Iterator<Item = Message<'m>>,
    ) -> Prompt {
        let mut writer = PromptWriter::new(self, salt);
        self.tokenizer.render_chat(&mut messages, &mut |text| writer.write(text));
        writer.finish()
    }

    pub(crate) fn text(&self, salt: &str, text: &str) -> Prompt {
        let mut writer = PromptWriter::new(self, salt);
        writer.write(text);
        writer.finish()
    }

    /// `None` if the model lacks one of them.
    pub(crate) fn ids(&self, salt: &str, mut ids: Vec<TokenId>) -> Option<Prompt> {
        ids.truncate(self.context_tokens());
        let are_known = ids.iter().all(|&id| self.tokenizer.has_token(id));
        are_known.then(|| Prompt::new(self.tenant, salt, ids))
    }
}
