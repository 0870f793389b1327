//! A fleet's status as text.

use std::collections::BTreeMap;
use std::fmt;

use super::{FleetStatus, Health, NodeStatus, TableStatus, Ticket, grouped};
use crate::node::Role;

const TICKETS_PRINTED_MAX: usize = 20;

impl fmt::Display for FleetStatus {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let width = self.nodes.iter().map(|node| node.name.len()).fold(4, usize::max);
        self.print_nodes(out, width)?;
        let sum =
            |figure: fn(&NodeStatus) -> f64| self.nodes.iter().map(figure).sum::<f64>() as u64;
        let (refused, seals) = (sum(|it| it.stale_writes_refused), sum(|it| it.seal_failures));
        write!(out, "\n\n{} of {} nodes ready, ", self.ready(), self.nodes.len())?;
        writeln!(out, "{refused} stale writes refused, {seals} seals broken")?;
        self.models.iter().try_for_each(|model| writeln!(out, "{model}"))?;
        self.print_zones(out)?;
        let [cached, free] = ["cached", "free"].map(|state| {
            self.nodes.iter().filter_map(|node| node.host_pages.get(state)).sum::<u64>()
        });
        if cached + free > 0 {
            writeln!(out, "host memory: {cached} of {} pages cached", cached + free)?;
        }
        for (release, nodes) in grouped(&self.nodes, |node| node.release.as_deref()) {
            writeln!(out, "{release}: {nodes}")?;
        }
        for line in TableStatus::summary(&self.tables) {
            writeln!(out, "{line}")?;
        }
        self.print_quarantine(out, width)?;
        self.troubles.iter().try_for_each(|trouble| write!(out, "\nTROUBLE: {trouble}"))
    }
}

impl FleetStatus {
    fn print_nodes(&self, out: &mut fmt::Formatter<'_>, width: usize) -> fmt::Result {
        const STATES: [&str; 5] = ["free", "receiving", "live", "cached", "quarantined"];
        write!(out, "{:width$}  health       stage   requests prompts streams", "node")?;
        STATES.iter().try_for_each(|state| write!(out, "{state:>12}"))?;
        let are_several = self.models.len() > 1;
        write!(out, "  short of{}", if are_several { "   model" } else { "" })?;
        for node in &self.nodes {
            write!(out, "\n{:width$}  {:<13}", node.name, node.health)?;
            let cell = |count: Option<u64>| count.map_or("-".into(), |it| it.to_string());
            let [requests, prompts, streams] =
                [node.requests, node.prompts, node.streams].map(cell);
            let stage = node.stage.map_or("-", Role::name);
            write!(out, "{stage:<8}{requests:>8}{prompts:>8}{streams:>8}")?;
            for state in STATES {
                write!(out, "{:>12}", cell(node.pages.get(state).copied()))?;
            }
            let short_of = node.short_of.as_deref().unwrap_or("-");
            match node.model.as_ref().filter(|_| are_several) {
                Some(model) => write!(out, "  {short_of:<11}{model}")?,
                None => write!(out, "  {short_of}")?,
            }
        }
        Ok(())
    }

    fn print_zones(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut zones = BTreeMap::<_, Vec<_>>::new();
        for node in &self.nodes {
            node.zone.iter().for_each(|zone| zones.entry(zone).or_default().push(node));
        }
        zones.iter().try_for_each(|(zone, nodes)| {
            let ready = nodes.iter().filter(|node| node.health == Health::Ready).count();
            let streams: u64 = nodes.iter().filter_map(|node| node.streams).sum();
            writeln!(out, "zone {zone}: {ready} of {} nodes ready, {streams} streams", nodes.len())
        })
    }

    fn print_quarantine(&self, out: &mut fmt::Formatter<'_>, width: usize) -> fmt::Result {
        let pages: u64 = self.quarantine.iter().map(|ticket| ticket.page_count).sum();
        write!(out, "in quarantine: {pages} pages, under {} tickets", self.quarantine.len())?;
        for ticket in self.quarantine.iter().take(TICKETS_PRINTED_MAX) {
            let Ticket { node, page_count, age_ms, cause, waiting_for } = ticket;
            let seconds = *age_ms as f64 / 1e3;
            write!(out, "\n  {node:width$} {page_count:>6} pages for {seconds:>5.1} s: ")?;
            write!(out, "{cause}; waiting for {waiting_for}")?;
        }
        match self.quarantine.len().saturating_sub(TICKETS_PRINTED_MAX) {
            0 => Ok(()),
            more => write!(out, "\n  and {more} younger ones, which --json lists"),
        }
    }
}
