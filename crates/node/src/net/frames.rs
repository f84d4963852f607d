//! The frames that nodes send each other over their links.

use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    Message, codec,
    message::{Addressee, Verdicts},
};

use crate::{
    Counters, Topology,
    cluster::generation::HostNews,
    net::{links::stamps::Stamp, workers::directory::Holdings},
};

/// All that travels between nodes.
#[derive(Serialize, Deserialize)]
pub enum Frame {
    /// It comes first, as in [`Start`].
    Work(Addressee, Message),
    Message(Message),
    AskCounters,
    Topology(Box<Topology>),
    /// Says nothing, but brings the shape with it if the peer lacks that.
    Hello,
    Restart {
        started: u64,
    },
    /// What holds if the sender's process ends now.
    Will(Option<Verdicts>),
    AskHoldings,
    Holdings(Holdings),
    Hosts(Box<HostNews>),
    /// With the version of the sender's saved layout.
    Counters {
        counters: Box<Counters>,
        wall_time: u64,
        saved_layout: u32,
    },
    Stamp(Box<Stamp>),
}

/// How the encoding of a [`Frame`] begins, if that is work.
#[derive(Deserialize)]
enum Start {
    Work(Addressee),
}

impl Frame {
    pub fn of(message: Message) -> Frame {
        match message.addressee() {
            Some(addressee) => Frame::Work(addressee, message),
            None => Frame::Message(message),
        }
    }

    /// Reads only the first few bytes of an encoded frame.
    pub fn addressee_in(mut encoded: &[u8]) -> Option<Addressee> {
        codec::take(&mut encoded).ok().map(|Start::Work(addressee)| addressee)
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::{ShardId, message::LeaderMessage};

    use super::*;

    #[test]
    fn the_addressee_of_work_can_be_read_from_its_frame_and_other_frames_have_none() {
        let message = LeaderMessage::AskWatermark { asker: ShardId(1) };
        let work = Frame::of(Message::ForLeader { shard: ShardId(300), sender: None, message });
        let addressees = [work, Frame::of(Message::Locate(ShardId(300))), Frame::Hello]
            .map(|frame| Frame::addressee_in(&codec::encode(&frame)));
        assert_eq!(addressees, [Some(Addressee::Shard(ShardId(300))), None, None]);
    }
}
