//! The scenarios, as the command line lists them. `scenario` scripts each one.

use clap::ValueEnum;
use clap::builder::{PossibleValue, PossibleValuesParser, TypedValueParser};
use serde::{Deserialize, Serialize};

use crate::zones::ZoneFailure;

#[derive(ValueEnum, Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scenario {
    /// 800 cancellations a second that find writes outstanding.
    CancelRace,
    /// Pools 95% full, so that a freed page is reused at once, with late writes about.
    PoolFull,
    /// No write is applied for 10 s, and then all are.
    Pause,
    /// Peak traffic while writes are delayed, reordered, duplicated and torn.
    BadNetwork,
    /// Bits are flipped on the gateways' links, and then on the connections that carry pages.
    BitFlips,
    /// A prefill node is killed halfway through a transfer, and never comes back.
    PrefillCrash,
    /// Every prefill node is killed for good. With fixed roles, one is spared.
    PrefillLoss,
    /// Prefill nodes are frozen halfway through a transfer, and thawed.
    PrefillFreeze,
    /// Decode nodes are killed with writes outstanding, and restarted.
    DecodeCrash,
    /// Decode nodes are frozen with writes outstanding, and thawed.
    DecodeFreeze,
    /// NICs are killed while they hold writes.
    NicCrash,
    /// NICs are frozen while they hold writes.
    NicFreeze,
    /// Gateways are killed, and their clients resume elsewhere.
    GatewayCrash,
    /// Gateways are frozen, and thawed.
    GatewayFreeze,
    /// One of four gateways has no clients and is frozen, while the others' clients cancel.
    GatewaySilent,
    /// Every replica of the ID table is killed at once, and restarted.
    TableCrash,
    /// Every sync of the ID table's disks takes 300 ms.
    SlowDisks,
    /// The disk of the ID table's leader hangs.
    HungDisk,
    /// Writes for a dead decode node reach the one that has taken its address.
    OldIncarnation,
    /// Clients hang up and resume, send duplicates, and stop reading.
    RetryStorm,
    /// Three times peak load, and then recovery.
    #[value(name = "overload-3x")]
    Overload3x,
    /// Ten times peak load, and then recovery.
    #[value(name = "overload-10x")]
    Overload10x,
    /// All of these together, at random.
    Random,
    /// One of 4 gateways is killed at peak load on 3 + 8, some of its answers thousands of tokens long.
    GatewayFailover,
    /// One decode node of 3 + 8 is frozen for 120 ms of every 150.
    DecodeLimp,
    /// One prefill node of 3 + 8 is frozen for 350 ms of every 380.
    PrefillLimp,
    /// One decode node of 3 + 8 keeps corrupting its pages.
    DecodeCorrupt,
    /// One bit flips in a cached system prompt, on 3 + 8.
    CacheCorrupt,
    /// Agents' conversations outgrow the pools and come back from host memory, while writes are late,
    /// clients cancel and a decode node dies. Then one prefill node's host memory keeps being corrupted.
    HostMemory,
    /// Three decode nodes of 6 + 4 are drained in turn, under --trace if it is given.
    DecodeDrain,
    /// Prompts of 30,000 tokens meet small pools that are over 95% full, on 3 + 8.
    LongPrompts,
    /// Each worker's link has 400 Mbit/s, and pages are 16 KiB.
    SlowLinks,
    /// The same, at twice peak load.
    #[value(name = "slow-links-2x")]
    SlowLinks2x,
    /// The same at peak load, with 200 Mbit/s.
    SlowerLinks,
    /// One prefill node's link and one decode node's have 40 Mbit/s, at load 0.7.
    TwoSlowLinks,
    /// Three decode nodes of 24 limp for 3 s, just as every write is held for 10 s.
    StalledMoves,
    /// All the workers share one core, with pages of 16 KiB, while the load rises fourfold.
    OneCore,
    /// A gateway at its rated load, which keeps its one core 65% busy, loses half of that core.
    GatewayStarved,
    /// A gateway on one core gets twice its rated load.
    #[value(name = "rated-load-2x")]
    RatedLoad2x,
    /// Half an hour at peak load with random faults, to find leaks. It runs only if it is named.
    Soak,
    /// The same, and in every minute two workers' links are slow, and bits flip in pages on their way.
    SoakBadLinks,
    #[value(skip)]
    Attack(Attack),
    #[value(skip)]
    Zone(ZoneFailure),
}

#[derive(ValueEnum, Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Attack {
    /// An attack on a small fleet, like all below: 32 connections with 10,000 streams each ask for /health.
    HealthFlood,
    /// 200 connections leave 401s unread behind a zero HTTP/2 window.
    UnreadRefusals,
    /// 11 connections leave replays of a finished answer unread behind a zero window.
    UnreadReplays,
    /// The same, with an answer of 200,000 tokens.
    UnreadLongReplays,
    /// 256 connections ask a gateway's admin port for its metrics, without a pause.
    AdminFlood,
    /// 20,000 idle connections to a gateway's admin port, then to that of a node whose NIC dies.
    AdminIdle,
    /// 22,000 connections send one byte, and close.
    HalfOpen,
    /// Bodies of 8 MiB and 256 KiB that are costly to parse.
    JsonFlood,
    /// One legal prompt of 250,000 tokens.
    GiantPrompt,
    /// One tenant holds 969 endless streams.
    EndlessStreams,
    /// One tenant holds 38 endless streams with prompts of 100,000 tokens.
    HugeStreams,
    /// 800 unread answers of 250,000 tokens, and then 1,400 unfinished bodies and 15,000 unfinished heads.
    Hoard,
}

impl Scenario {
    pub fn all() -> impl Iterator<Item = Self> {
        let attacks = Attack::value_variants().iter().copied().map(Self::Attack);
        let zones = ZoneFailure::value_variants().iter().copied().map(Self::Zone);
        Self::value_variants().iter().copied().chain(zones).chain(attacks)
    }

    pub fn parser() -> impl TypedValueParser<Value = Self> {
        PossibleValuesParser::new(Self::all().filter_map(Self::listing))
            .try_map(|name| Self::all().find(|it| it.name() == name).ok_or("no such scenario"))
    }

    pub fn name(self) -> String {
        self.listing().expect("each is listed").get_name().into()
    }

    fn listing(self) -> Option<PossibleValue> {
        match self {
            Self::Attack(attack) => attack.to_possible_value(),
            Self::Zone(failure) => {
                let failure = failure.to_possible_value()?;
                let help =
                    format!("One of three zones fails, and comes back. {}", failure.get_help()?);
                Some(PossibleValue::new(format!("zone-{}", failure.get_name())).help(help))
            }
            _ => self.to_possible_value(),
        }
    }
}
