//! Every release must open the disks of every earlier one. Each folder here is one such disk: never change it.
//!
//! When a release stores something new, add that to [`Lone::fill`] and to the checks, and add a folder:
//! `NEW_SAMPLE=format-2 cargo test -p baton-ids --test disks -- --ignored`.

use std::fs;
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::time::Duration;

use baton_ids::disk::Directory;
use baton_ids::replica::{Action, Replica, Settings};
use baton_protocol::table::{
    AnswerNumber, Append, Appends, Batch, Beginning, Call, Command, Extras,
};
use baton_protocol::table::{
    Hint, Id, LeaseId, Lessee, Open, Order, Outcome, Piece, Proposal, Read,
};
use baton_protocol::table::{Reply, Slot, StreamId, TableId, Unbilled};
use baton_protocol::{BlockHash, PromptDigest, Seat, Tenant};
use baton_protocol::{BodyDigest, CallerId, Class, Finish, LocalTime, NodeId, Origin};
use tempfile::TempDir;

const TABLE: TableId = TableId(0x005a_3b1e);

/// A sample has all of the same things twice: in its snapshot, and in the entries that follow.
const PARTS: [u64; 2] = [100, 200];

const TOKENS: &[u8] = &[1, 0, 0, 0, 2, 0, 0, 0];
const LOGPROBS: &[u8] = &[1, 0, 0, 0, 0, 0, 0, 191, 2, 0, 0, 0, 0, 0, 128, 191];

/// A table of one replica, on real files and a clock of its own.
struct Lone {
    replica: Replica,
    directory: Directory,
    now: Duration,
}

fn id(part: u64, name: &str) -> Id {
    Id::new(Tenant([1; 16]), &format!("{name}-{part}"))
}

fn open(slot: u32, id: Id) -> Command {
    let body = Some(BodyDigest([2; 16]));
    Command::Open(Open { slot: Slot(slot), id, body, tokens_max: 100, is_new: false })
}

fn append(each: &[Append<'_>]) -> Command {
    let mut appends = Appends::default();
    each.iter().for_each(|it| appends.push(it));
    Command::Append(appends)
}

/// Opens that ID, and gives its answer two tokens, of which one has been delivered.
fn answer(slot: u32, id: Id, finish: Option<Finish>) -> [Command; 2] {
    let extras = [
        Extras { beginning: Some(beginning()), hint: Some(hint()), finish: None },
        Extras { finish, ..Extras::default() },
    ];
    let token = |position: usize| Append {
        slot: Slot(slot),
        run: 3,
        is_first: position == 0,
        position: position as u32,
        delivered: position as u32,
        tokens: &TOKENS[4 * position..][..4],
        logprobs: Some(&LOGPROBS[8 * position..][..8]),
        extras: Some(Box::new(extras[position].clone())),
    };
    [open(slot, id), append(&[0, 1].map(token))]
}

fn close(slot: u32) -> Command {
    Command::Close { slot: Slot(slot), was_admitted: true }
}

fn beginning() -> Beginning {
    Beginning {
        scores: None,
        form: None,
        max_tokens: None,
        name: StreamId(4),
        cached_tokens: 5,
        class: Class::Batch,
        origin: Some(Origin {
            prompt: PromptDigest::of("model", BlockHash([6; 16])),
            engine: minicbor::decode(b"\x48a digest").unwrap(),
            adapter: None,
        }),
        rendered_at: NonZeroU64::new(8).map(LocalTime),
        bill: Some(b"a bill".into()),
    }
}

fn hint() -> Hint {
    Hint { stream: StreamId(9), decode: NodeId(10), address: "decode:7300".into() }
}

fn lessee(lease: u64) -> Lessee {
    let (name, address) = (format!("gateway-{lease}"), format!("gateway-{lease}:7100"));
    Lessee { seat: Some(Seat::of("machine", &address)), name: name.into(), address: address.into() }
}

impl Lone {
    fn start(root: &Path) -> Self {
        let (directory, stored) = Directory::open(&root.join("table"), root).unwrap();
        assert_eq!(stored.damage(), None);
        let settings = Settings { keep_answers: Duration::ZERO, ..Settings::new(0, 1) };
        let replica = Replica::new(settings, 0, stored).unwrap();
        Self { replica, directory, now: Duration::ZERO }
    }

    fn run(&mut self, time: Duration) -> Vec<Reply> {
        let (end, mut replies) = (self.now + time, Vec::new());
        while self.now < end {
            self.now += Duration::from_millis(5);
            for action in self.replica.poll_actions(self.now) {
                match action {
                    Action::Write(write) => {
                        self.replica.handle_written(self.now, self.directory.write(&write).unwrap())
                    }
                    Action::Reply(_, reply) => replies.push(reply),
                    Action::Send(..) => unreachable!("it is alone"),
                }
            }
        }
        replies
    }

    fn call(&mut self, lease: u64, call: Call) -> Vec<Reply> {
        self.replica.handle_call(CallerId(lease), Call::Hello(LeaseId::new(lease)));
        self.replica.handle_call(CallerId(lease), call);
        self.run(Duration::from_millis(20))
    }

    fn acquire(&mut self, lease: u64) {
        let acquire = Proposal::Acquire { lease: LeaseId::new(lease), lessee: lessee(lease) };
        self.call(lease, Call::Propose(TABLE, acquire));
    }

    /// None if that lease has ended.
    fn execute(&mut self, lease: u64, first: u64, commands: Vec<Command>) -> Option<Vec<Outcome>> {
        let batch =
            Batch { lease: LeaseId::new(lease), acknowledged: 0, first, commands, sent_at: None };
        self.call(lease, Call::Propose(TABLE, Proposal::Batch(batch))).into_iter().find_map(|it| {
            if let Reply::Applied { outcomes, .. } = it { Some(outcomes) } else { None }
        })
    }

    /// The lease numbered `part` lives on, and the next ends while it holds an answer.
    fn fill(&mut self, part: u64) {
        [part, part + 1].into_iter().for_each(|it| self.acquire(it));
        self.execute(part, 0, Self::first_commands(part));
        let [open, append] = answer(0, id(part, "orphaned"), None);
        self.execute(part + 1, 0, vec![open, append, Command::Release(LeaseId::new(part + 1))]);
    }

    fn first_commands(part: u64) -> Vec<Command> {
        let cancel = Command::Cancel { id: id(part, "cancelled"), number: Some(11), late_by: None };
        let delivered = Command::Delivered {
            key: id(part, "ended").key,
            name: StreamId(4),
            tokens: 2,
            is_billed: None,
        };
        let ended = answer(1, id(part, "ended"), Some(Finish::Stop));
        [&answer(0, id(part, "running"), None)[..], &ended, &[close(1), delivered, cancel]].concat()
    }

    #[track_caller]
    fn read(&mut self, id: Id) -> Piece {
        let answer: AnswerNumber = self.replica.table().unwrap().summary(id.key).unwrap().answer;
        let replies = self.call(0, Call::Read(TABLE, vec![Read { key: id.key, answer, from: 0 }]));
        let pieces = replies
            .into_iter()
            .find_map(|it| if let Reply::Read(it) = it { Some(it) } else { None });
        pieces.unwrap().remove(0)
    }
}

fn samples() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/disks")
}

fn copy_files(from: &Path, to: &Path) {
    fs::create_dir(to).unwrap();
    for file in
        fs::read_dir(from).unwrap().map(Result::unwrap).filter(|it| it.file_name() != "lock")
    {
        fs::write(to.join(file.file_name()), fs::read(file.path()).unwrap()).unwrap();
    }
}

/// Returns the directory in which its `table` lies.
fn write_a_disk() -> TempDir {
    let root = tempfile::tempdir_in("/dev/shm").unwrap();
    let mut lone = Lone::start(root.path());
    lone.replica.found(TABLE);
    lone.run(Duration::from_secs(1));
    lone.call(1, Call::Propose(TABLE, Proposal::Order(0, Order::Confirm { none_lost: true })));
    lone.acquire(1);
    let [open, append] = answer(0, id(0, "expired"), Some(Finish::Length));
    lone.execute(1, 0, vec![open, append, close(0)]);
    // A snapshot is due after 150 s.
    lone.run(Duration::from_secs(148));
    lone.fill(PARTS[0]);
    let snapshot_bytes = |lone: &Lone| lone.replica.overview().unwrap().snapshot_bytes;
    let before = snapshot_bytes(&lone);
    while snapshot_bytes(&lone) == before {
        lone.run(Duration::from_millis(20));
    }
    lone.fill(PARTS[1]);
    root
}

fn assert_whole(root: &Path) {
    let mut lone = Lone::start(root);
    lone.run(Duration::from_millis(200));
    let status = lone.replica.table().unwrap().status();
    let leases = Vec::from_iter(status.leases.into_iter().map(|it| (it.lessee, it.held)));
    assert_eq!(leases, [(lessee(1), 0), (lessee(PARTS[0]), 1), (lessee(PARTS[1]), 1)]);
    assert_eq!((status.table, status.records, status.tombstones), (TABLE, 8, 1));
    assert_eq!(status.restrictions, Default::default());

    for part in PARTS {
        for (name, finish, hint, has_writer, delivered) in [
            ("running", None, Some(hint()), true, 1),
            ("ended", Some(Finish::Stop), None, false, 2),
            ("orphaned", None, Some(hint()), false, 1),
        ] {
            let Piece { summary: it, tokens, logprobs, .. } = lone.read(id(part, name));
            assert_eq!((&*tokens, &*logprobs, it.beginning), (TOKENS, LOGPROBS, Some(beginning())));
            let found = (it.finish, it.hint, it.has_writer, it.delivered);
            assert_eq!(found, (finish, hint, has_writer, delivered), "{name}-{part}");
        }
        // The lease remembers its outcomes and its slots, and the answer its writer's run.
        let mut commands = Lone::first_commands(part);
        let outcomes = lone.execute(part, 0, commands.clone()).unwrap();
        assert!(matches!(outcomes[..], [Outcome::Opened(_), .., Outcome::Done]), "{outcomes:?}");
        let next = Append {
            run: 3,
            position: 2,
            tokens: TOKENS,
            logprobs: Some(LOGPROBS),
            ..Append::default()
        };
        let other_body = Open {
            slot: Slot(4),
            id: id(part, "ended"),
            body: Some(BodyDigest([0; 16])),
            tokens_max: 1,
            is_new: false,
        };
        commands = vec![
            append(&[next]),
            open(2, id(part, "cancelled")),
            open(3, id(0, "expired")),
            Command::Open(other_body),
        ];
        let expected = [
            Outcome::Appended(Vec::new()),
            Outcome::Cancelled,
            Outcome::Expired,
            Outcome::Conflict,
        ];
        assert_eq!(lone.execute(part, outcomes.len() as u64, commands).unwrap(), expected);
        assert_eq!(lone.execute(part + 1, 3, vec![Command::Renew(Vec::new(), None)]), None);
    }
    let outcomes = lone.execute(1, 3, vec![Command::Renew(Vec::new(), None)]).unwrap();
    let [Outcome::Renewed(renewal)] = &outcomes[..] else { panic!("{outcomes:?}") };
    assert_eq!(renewal.unbilled, PARTS.map(|_| Unbilled { beginning: beginning(), delivered: 1 }));
}

#[test]
fn the_disk_of_every_release_opens_whole() {
    let entries = fs::read_dir(samples()).unwrap().map(|it| it.unwrap().path());
    let folders = Vec::from_iter(entries.filter(|it| it.is_dir()));
    assert!(folders.contains(&samples().join("format-1")));
    for folder in folders {
        let root = tempfile::tempdir().unwrap();
        copy_files(&folder, &root.path().join("table"));
        assert_whole(root.path());
    }
}

#[test]
fn a_disk_that_this_release_writes_opens_whole() {
    assert_whole(write_a_disk().path());
}

#[test]
#[ignore = "it adds a sample to the repository"]
fn add_a_sample() {
    let name = std::env::var("NEW_SAMPLE").expect("NEW_SAMPLE names its folder");
    copy_files(&write_a_disk().path().join("table"), &samples().join(name));
}
