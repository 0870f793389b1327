//! The NIC's [`Lanes`](crate::lanes::Lanes) on a real device: a task for each sender, and one for each lane.

use std::io;
use std::sync::Arc;

use baton_pool::Page;
use baton_runtime::{Connection, Driver, Link};
use tokio::sync::mpsc;
use tokio::time::timeout;

use crate::lanes::Action;
use crate::nic::LaneId;
use crate::nic_shell::NicShell;
use crate::rdma::control::{Answer, Endpoint, GREETING_TIMEOUT, Request};
use crate::rdma::incoming::{Inbound, IncomingLane, News};
use crate::verbs::ReachedBy;

/// A lane is given each [`Action`] at most once.
const ACTIONS_MAX: usize = 4;

/// Serves one sender's requests for lanes, until its connection ends.
pub(crate) async fn serve(
    connection: Connection,
    number: u64,
    by: ReachedBy,
    inbound: Arc<Inbound>,
    table: Driver<NicShell>,
) -> io::Error {
    let (link, pump) = Link::new();
    let (link, id) = (Arc::new(link), |lane| LaneId { connection: number, number: lane });
    let take = |shell: &mut NicShell, now, request| match request {
        Request::Gone { lane } => shell.lanes.sender_gone(now, id(lane)),
        Request::Greet { lane, endpoint } => {
            tokio::spawn(take_greeting(
                lane,
                endpoint,
                by,
                inbound.clone(),
                link.clone(),
                table.clone(),
            ));
        }
        Request::Connect { lane, incarnation, key, endpoint } => {
            let Some(pages) =
                shell.lanes.connect(now, &mut shell.nic.nic, id(lane), incarnation, key)
            else {
                return link.send(&Answer::Closed { lane, complete: false });
            };
            let (sender, actions) = mpsc::channel(ACTIONS_MAX);
            shell.lane_tasks.insert(id(lane), sender);
            let task = Task { id: id(lane), by, link: link.clone(), actions, table: table.clone() };
            tokio::spawn(task.run(inbound.clone(), pages, endpoint));
        }
    };
    let deliver = |requests: Vec<Request>| {
        table.with(|shell, now| {
            shell.take_commands(now);
            requests.into_iter().for_each(|request| take(shell, now, request));
        });
    };
    pump.run(connection, deliver).await
}

/// Its lane reaches no page, so it needs no permit and no fence.
async fn take_greeting(
    number: u64,
    sender: Endpoint,
    by: ReachedBy,
    inbound: Arc<Inbound>,
    link: Arc<Link>,
    table: Driver<NicShell>,
) {
    let lane = match inbound.connect(Vec::new(), sender).await {
        Ok(lane) => lane,
        Err(error) => return tracing::warn!(%error, "cannot open a lane"),
    };
    link.send(&Answer::Accepted { lane: number, endpoint: lane.endpoint() });
    let complete = matches!(timeout(GREETING_TIMEOUT, lane.news()).await, Ok(Ok(News::Count(_))));
    if complete {
        table.with(|shell, _| shell.note_reached(by));
    }
    link.send(&Answer::Closed { lane: number, complete });
    lane.destroy(false).await;
}

struct Task {
    id: LaneId,
    by: ReachedBy,
    link: Arc<Link>,
    actions: mpsc::Receiver<Action>,
    table: Driver<NicShell>,
}

impl Task {
    async fn run(mut self, inbound: Arc<Inbound>, pages: Vec<Page>, sender: Endpoint) {
        let id = self.id;
        match inbound.connect(pages, sender).await {
            Ok(lane) => {
                self.table.with(|shell, now| shell.lanes.connected(now, &shell.nic.nic, id));
                if let Err(error) = self.attend(lane).await {
                    self.table.with(|shell, _| shell.give_up(error));
                }
            }
            Err(error) => {
                tracing::warn!(%error, "cannot open a lane");
                self.table.with(|shell, _| {
                    shell.lanes.not_connected(&mut shell.nic.nic, id);
                    shell.lane_tasks.remove(&id);
                });
                self.link.send(&Answer::Closed { lane: id.number, complete: false });
            }
        }
    }

    fn accept(&self, lane: &mut IncomingLane) {
        let (id, link, table) = (self.id, self.link.clone(), self.table.clone());
        link.send(&Answer::Accepted { lane: id.number, endpoint: lane.endpoint() });
        lane.expose(move |regions| match regions {
            Ok(regions) => link.send(&Answer::Regions { lane: id.number, regions }),
            Err(error) => {
                tracing::warn!(%error, "cannot register a ticket's pages");
                table.with(|shell, now| shell.lanes.fence(now, id));
            }
        });
    }

    /// After an error the lane cannot be fenced, and keeps its permit.
    async fn attend(&mut self, mut lane: IncomingLane) -> io::Result<()> {
        let (id, number) = (self.id, self.id.number);
        loop {
            let news = tokio::select! {
                biased;
                action = self.actions.recv() => match action.expect("`Destroy` is the last") {
                    Action::Accept => {
                        self.accept(&mut lane);
                        None
                    }
                    Action::Fence => lane.fence().await?,
                    Action::SayClosed { complete } => {
                        self.link.send(&Answer::Closed { lane: number, complete });
                        None
                    }
                    Action::Destroy { is_abandoned } => {
                        lane.destroy(is_abandoned).await;
                        return Ok(());
                    }
                },
                news = lane.news() => Some(news?),
            };
            let Some(news) = news else { continue };
            self.table.with(|shell, now| match news {
                News::Count(pages) => {
                    shell.note_reached(self.by);
                    shell.lanes.counted(now, &mut shell.nic.nic, id, pages);
                }
                News::Broken => shell.lanes.fence(now, id),
                News::Flushed => shell.lanes.flushed(now, &mut shell.nic.nic, id),
            });
        }
    }
}
