//! How an answer asks whether its grammar may end where `stop` has cut it.

use std::pin::Pin;
use std::sync::Arc;

use baton_gateway::Error;

pub(crate) type Judge = Arc<dyn Fn(Box<str>) -> Verdict + Send + Sync>;
pub(crate) type Verdict = Pin<Box<dyn Future<Output = Result<(), Error>> + Send>>;
