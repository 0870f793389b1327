//! Sampled answers that are under way when a fault comes. None can be made again, so any loss shows.

use super::{Answer, Chat, Gateway, Reply, wait_for};

const STREAMS: usize = 12;

/// They take about three seconds.
const TOKENS: u32 = 150;

/// Each with what its client has read, and its connection until that has ended.
pub struct Streams(Vec<(Chat, Answer, Option<Reply>)>);

impl Streams {
    /// How many answers and tokens they are in all.
    pub const TOTAL: [usize; 2] = [STREAMS + 1, (STREAMS + 1) * TOKENS as usize];

    /// One of them has ended already, and one has had only its first token.
    pub fn open(gateways: &[Gateway]) -> Self {
        let ended = Chat::sampled(2, TOKENS);
        let answer = gateways[0].ask(&ended);
        let open = |gateway: &Gateway| {
            let chat = Chat::sampled(2, TOKENS);
            let mut reply = gateway.open(&chat);
            (chat, reply.read_events(1), Some(reply))
        };
        let streams = gateways.iter().cycle().take(STREAMS).map(open);
        Self(streams.chain([(ended, answer, None)]).collect())
    }

    /// Reads each connection until it ends or breaks. Some must do so before their answer's end.
    #[track_caller]
    pub fn assert_cut_off(&mut self) {
        self.read_on();
        assert!(self.0.iter().any(|(_, read, _)| read.ending != "length"), "the fault hit nothing");
    }

    /// Each connection gets its whole answer, with no need to resume.
    #[track_caller]
    pub fn assert_finish(&mut self) {
        self.read_on();
        self.0.iter().for_each(|(chat, read, _)| chat.assert_answered(read));
    }

    fn read_on(&mut self) {
        for (_, read, reply) in &mut self.0 {
            if let Some(reply) = reply.take() {
                *read = reply.read_on(std::mem::take(read));
            }
        }
    }

    /// A resume there gets the rest of each answer, and then a retry gets that same text.
    #[track_caller]
    pub fn assert_kept(&mut self, gateway: Gateway) {
        self.read_on();
        let resume = |(chat, read, _): &(Chat, Answer, _)| {
            let reply = || Some(gateway.send(&chat.resuming(read)).reply());
            wait_for("a resume", || reply().filter(|it| it.status != 503))
        };
        let resumes = Vec::from_iter(self.0.iter().map(resume));
        for ((chat, read, _), resume) in self.0.iter().zip(resumes) {
            let (rest, retry) = (resume.answer(), gateway.ask(chat));
            chat.assert_answered(&retry);
            assert_eq!(rest.ending, "length");
            assert_eq!(format!("{}{}", read.text, rest.text), retry.text, "a second text");
        }
    }
}
