//! One gateway, and an ID table that answers it at once. The test plays its clients and its workers.

use std::ops::{Deref, DerefMut};
use std::time::Duration;

use baton_gateway::{Action, Chat, ClientId, Gateway, Update};
use baton_ids::Opening;
use baton_ids::testing::Group;
use baton_protocol::table::{Beginning, Hint, Id, LeaseId, StreamId};
use baton_protocol::{CallerId, Finish, Member, Role, TokenId, TtftObjective};

use super::id_of;
use crate::nodes::{gateway_with, member, table_client};

const GATEWAY: CallerId = CallerId(0);
const OTHER: CallerId = CallerId(1);

/// Its own methods take the place of the gateway's, and also pass messages to the table and back.
pub struct Lone {
    gateway: Gateway,
    table: Group,
    /// Another gateway's client of the same table, which does only what the test has it do.
    other: baton_ids::Client,
    /// How far that one's clock is ahead, since it has waited for its appends to leave.
    other_lead: Duration,
    /// Nothing reaches the table.
    pub is_cut_off: bool,
    /// The latest time that it has been told.
    now: Duration,
    actions: Vec<Action>,
}

impl Default for Lone {
    /// It has its lease.
    fn default() -> Self {
        Self::around(gateway_with)
    }
}

impl Lone {
    pub fn with_objective(objective: TtftObjective) -> Self {
        Self::around(|me, ids| Gateway::new(me, ids, baton_model::NAME, objective))
    }

    fn around(gateway: impl FnOnce(Member, baton_ids::Client) -> Gateway) -> Self {
        let [me, other] = ["gateway", "peer"].map(|name| member(name, Role::Gateway));
        let (client, now) = (table_client(&me, LeaseId::new(1), 1, 1), Duration::ZERO);
        let mut lone = Self {
            gateway: gateway(me, client),
            table: Group::confirmed(now),
            other: table_client(&other, LeaseId::new(2), 1, 1),
            other_lead: Duration::ZERO,
            is_cut_off: false,
            now,
            actions: Vec::new(),
        };
        lone.gateway.handle_table_up(now, 0);
        lone.other.handle_link_up(now, 0);
        lone.exchange(now);
        lone
    }

    pub fn with_memory(self, bytes: usize) -> Self {
        Self { gateway: self.gateway.with_memory(bytes), ..self }
    }

    /// The other gateway holds that ID, with that body if the table lets it.
    pub fn open_at_peer(&mut self, chat: &Chat) {
        let opening = Opening { body: Some(chat.body), ..Opening::default() };
        self.other.open(self.now + self.other_lead, id_of(chat), opening).expect("it has a lease");
        self.exchange(self.now);
    }

    /// The other gateway has committed that much of the answer, from the decode node of that name, and its
    /// client has gone.
    pub fn give_to_peer(
        &mut self,
        chat: &Chat,
        decode: &str,
        (tokens, finish): (&[TokenId], Option<Finish>),
    ) {
        let (name, class) = (StreamId(0), chat.terms.class);
        let beginning = Beginning {
            scores: None,
            form: None,
            max_tokens: None,
            name,
            cached_tokens: 0,
            class,
            origin: None,
            rendered_at: None,
            bill: None,
        };
        let hint = Hint {
            stream: name,
            decode: member(decode, Role::Decode).id(),
            address: decode.into(),
        };
        self.open_at_peer(chat);
        let run = self.other.begin_run(chat.key, 0, 0).expect("it is open");
        self.other.set_beginning(run, beginning);
        self.other.set_hint(run, hint);
        self.other.append(run, tokens, &[], finish, 0);
        while self.table.table().summary(chat.key).is_none_or(|it| it.beginning.is_none()) {
            self.other_lead += Duration::from_millis(1);
            self.exchange(self.now);
        }
        self.other.close(self.now + self.other_lead, chat.key);
        self.exchange(self.now);
    }

    pub fn handle_request(
        &mut self,
        now: Duration,
        client: ClientId,
        chat: Chat,
        write_delay: Duration,
    ) {
        self.gateway.handle_request(now, client, chat, write_delay);
        self.exchange(now);
    }

    pub fn handle_cancel(&mut self, now: Duration, client: ClientId, id: Id) {
        self.gateway.handle_cancel(now, client, id);
        self.exchange(now);
    }

    pub fn tick(&mut self, now: Duration) {
        self.gateway.tick(now);
        self.exchange(now);
    }

    /// All but those for the table.
    pub fn poll_actions(&mut self) -> impl Iterator<Item = Action> {
        self.exchange(self.now);
        self.actions.drain(..)
    }

    pub fn poll_updates(&mut self) -> impl Iterator<Item = (ClientId, Update)> {
        self.exchange(self.now);
        self.gateway.poll_updates()
    }

    /// Passes messages between the table and its two clients, until there are none.
    fn exchange(&mut self, now: Duration) {
        self.now = self.now.max(now);
        let now = self.now;
        self.table.tick(now);
        loop {
            for action in Vec::from_iter(self.gateway.poll_actions(now)) {
                match action {
                    Action::Table(_) if self.is_cut_off => {}
                    Action::Table(baton_ids::Action::Send(_, call)) => {
                        self.table.handle_call(now, GATEWAY, call)
                    }
                    Action::Table(baton_ids::Action::HangUp(_)) => {
                        self.gateway.handle_table_up(now, 0)
                    }
                    action => self.actions.push(action),
                }
            }
            for action in self.other.poll_actions(now + self.other_lead) {
                if let baton_ids::Action::Send(_, call) = action {
                    self.table.handle_call(now, OTHER, call);
                }
            }
            let replies = Vec::from_iter(self.table.poll_replies());
            if replies.is_empty() {
                return;
            }
            for (caller, reply) in replies {
                match caller {
                    GATEWAY => self.gateway.handle_table_reply(now, 0, reply),
                    _ => self.other.handle_reply(now + self.other_lead, 0, reply),
                }
            }
        }
    }
}

impl Deref for Lone {
    type Target = Gateway;

    fn deref(&self) -> &Gateway {
        &self.gateway
    }
}

impl DerefMut for Lone {
    fn deref_mut(&mut self) -> &mut Gateway {
        &mut self.gateway
    }
}
