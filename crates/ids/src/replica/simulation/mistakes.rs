use std::panic::catch_unwind;
use super::Mistake;
#[test]
#[ignore]
fn explore() {
    std::panic::set_hook(Box::new(|_| ()));
    use Mistake::*;
    for m in [PlainRaft, TrustAnyProof, CountItself, CountAnyAnswer, NoLives, VoteForAnyLog, KeepOldTerm, NoSync] {
        let mut kinds = std::collections::BTreeMap::<String, Vec<u64>>::new();
        for seed in super::faults::seeds() {
            if let Err(p) = catch_unwind(|| super::faults::simulate(seed, Some(m))) {
                let text = p.downcast_ref::<&str>().map(|it| it.to_string()).or(p.downcast_ref::<String>().cloned()).unwrap();
                kinds.entry(text.chars().take(20).collect()).or_default().push(seed);
            }
        }
        println!("{m:?}: {:?}", kinds.iter().map(|(k, v)| (k, v.len(), v[0])).collect::<Vec<_>>());
    }
}
