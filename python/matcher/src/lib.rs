//! llguidance, for vLLM's engine. vLLM pins an older release of llguidance's own Python package, so
//! Baton's wheel carries this module. `baton_kv/_matcher.pyi` has its types.

#[pyo3::pymodule]
mod _matcher {
    use std::sync::Arc;

    use llguidance::ParserFactory;
    use llguidance::api::TopLevelGrammar;
    use llguidance::toktrie::{ApproximateTokEnv, TokEnv, TokRxInfo, TokTrie};
    use pyo3::exceptions::PyValueError;
    use pyo3::prelude::*;
    use pyo3::types::PyBytes;

    use crate::patterns::{self, Spelling};

    /// A row of the parser has an item for each name that an object may have next, or tool that may be called.
    const ITEMS_PER_ROW_MAX: usize = 20_000;
    /// One mask may take so many times llguidance's own limits, which is some tens of milliseconds.
    const STEP_FACTOR: usize = 4;

    #[pyclass(frozen)]
    struct Vocabulary(ParserFactory);

    #[pymethods]
    impl Vocabulary {
        /// Takes each token's bytes. It has no encoder, so a mask allows every way to spell a text.
        #[new]
        fn new(py: Python, mut tokens: Vec<Vec<u8>>) -> PyResult<Self> {
            // llguidance needs a token that ends an answer. Each request has its own, so this is none of them.
            let end = tokens.len() as u32;
            tokens.push(b"\xffend".into());
            let build = || {
                let trie = TokTrie::from(&TokRxInfo::new(end + 1, end), &tokens);
                ParserFactory::new_simple(&(Arc::new(ApproximateTokEnv::new(trie)) as TokEnv))
            };
            let mut factory = py.detach(build).map_err(refusal)?;
            let limits = factory.quiet().limits_mut();
            limits.max_items_in_row = ITEMS_PER_ROW_MAX;
            limits.step_max_items *= STEP_FACTOR;
            limits.step_lexer_fuel *= STEP_FACTOR as u64;
            // They would put the grammar and the answer in vLLM's log.
            limits.verbose_errors = false;
            Ok(Self(factory))
        }
    }

    /// Each method raises `ValueError` once the matcher has met one of llguidance's limits.
    #[pyclass]
    struct Matcher(llguidance::Matcher);

    #[pymethods]
    impl Matcher {
        #[new]
        fn new(py: Python, vocabulary: &Vocabulary, lark: String) -> PyResult<Self> {
            let compile = || vocabulary.0.create_parser(TopLevelGrammar::from_lark(lark));
            let parser = py.detach(compile).map_err(refusal)?;
            Ok(Self(llguidance::Matcher::new(Ok(parser))))
        }

        /// Takes that token, if the grammar allows it.
        fn take(&mut self, token: u32) -> PyResult<bool> {
            if self.0.is_stopped() && !self.0.is_error() {
                return Ok(false);
            }
            Ok(self.0.try_consume_tokens(&[token]).map_err(refusal)? == 1)
        }

        fn give_back(&mut self, tokens: usize) -> PyResult<()> {
            self.0.rollback(tokens).map_err(refusal)
        }

        fn may_end(&mut self) -> PyResult<bool> {
            self.0.is_accepting().map_err(refusal)
        }

        /// A bit for each token that may come next, and one more that means nothing.
        fn mask<'py>(&mut self, py: Python<'py>) -> PyResult<Bound<'py, PyBytes>> {
            let mask = py.detach(|| self.0.compute_mask_or_eos()).map_err(refusal)?;
            let words = mask.as_slice().iter().map(|it| it.to_le_bytes());
            Ok(PyBytes::new(py, Vec::from_iter(words).as_flattened()))
        }
    }

    /// A Lark literal for the texts in which a pattern of ECMA-262 finds a match.
    #[pyfunction]
    fn searching(pattern: &str, is_in_json: bool) -> PyResult<String> {
        let spelling = if is_in_json { Spelling::Json } else { Spelling::Plain };
        patterns::searching(pattern, spelling).map(|it| format!("/{it}/")).map_err(refusal)
    }

    /// A Lark literal for the starts of such texts, as they are, that this letter may follow.
    #[pyfunction]
    fn before(letter: char, pattern: &str) -> PyResult<String> {
        patterns::before(letter, pattern).map(|it| format!("/{it}/")).map_err(refusal)
    }

    #[pyfunction]
    fn finds(pattern: &str, text: &str) -> PyResult<bool> {
        let regex = patterns::searching(pattern, Spelling::Plain).map_err(refusal)?;
        Ok(llguidance::derivre::Regex::new(&regex).map_err(refusal)?.is_match(text))
    }

    #[pyfunction]
    fn pattern_of_format(format: &str) -> Option<&'static str> {
        baton_parser::pattern_of_format(format)
    }

    /// Only its first line, since the rest quotes the grammar.
    fn refusal(error: anyhow::Error) -> PyErr {
        let why = error.to_string().replace("NoExtensionBias", "no answer could keep to it");
        PyValueError::new_err(why.lines().next().unwrap_or_default().to_owned())
    }
}

mod patterns;
