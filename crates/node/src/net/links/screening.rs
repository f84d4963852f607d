//! Putting [stamps](super::stamps) on what links write, and judging by them what links read.

use serde::{Serialize, de::DeserializeOwned};
use tidewater_protocol::Micros;

use super::{
    Heard, LinkId, Links, frame,
    link::Link,
    stamps::{Stamp, Stamps, Writer},
};

pub struct Screen<T> {
    pub stamps: Stamps,
    pub to_frame: fn(Stamp) -> T,
    pub stamp_in: fn(&T) -> Option<Stamp>,
}

impl<T: Serialize> Screen<T> {
    pub(super) fn stamp(&mut self, now: Micros, link: &mut Link, frames: &mut Vec<u8>) {
        let stamp = self.stamps.write(now, link.peer, &mut link.told);
        assert!(frame::append(&(self.to_frame)(stamp), frames), "a boot for every node fits a frame");
    }
}

impl<T: Serialize + DeserializeOwned + Send + 'static> Links<T> {
    pub fn screen_with(&mut self, screen: Screen<T>) {
        self.heard.push(Heard::Boots { known: screen.stamps.boots(), is_superseded: false });
        self.screen = Some(screen);
        self.hold_channels();
    }

    /// The node dials nobody until then, unless a peer dials it.
    pub fn hold_dials_until(&mut self, time: Micros) {
        self.dials_held_until = time;
    }

    /// Judges what this link has added to `heard`, from index `first` on.
    pub(super) fn screen_heard(&mut self, id: LinkId, first: usize) {
        let (link, Some(screen)) = (&mut self.links[id], &mut self.screen) else { return };
        let news_before = screen.stamps.news();
        let is_dropped = |heard: &mut Heard<T>| {
            let Heard::From(_, frame) = heard else { return matches!(heard, Heard::For(..)) && link.is_muted };
            let Some(stamp) = (screen.stamp_in)(frame) else { return link.is_muted };
            let news = screen.stamps.news();
            let writer = screen.stamps.read(link.peer, &stamp);
            // A dead boot's last words are heard. But nothing is left to check a new link of that boot against.
            let is_first = !std::mem::replace(&mut link.has_read_stamp, true);
            link.is_muted |= writer == Writer::Forgetful || (writer == Writer::EarlierBoot && is_first);
            link.is_owed_stamp |= writer != Writer::Current;
            let is_superseded = screen.stamps.is_superseded();
            let has_news = is_superseded || news < screen.stamps.news();
            if has_news {
                *heard = Heard::Boots { known: screen.stamps.boots(), is_superseded };
            }
            !has_news
        };
        self.heard.extract_if(first.., is_dropped).for_each(drop);
        if screen.stamps.news() > news_before || screen.stamps.is_superseded() {
            self.hold_channels();
        }
    }

    /// Tells a superseded process so on its own link, since all else may go to its successor.
    pub(super) fn answer_stamp(&mut self, now: Micros, id: LinkId) {
        let (Some(link), Some(screen)) = (self.links.get_mut(id), &mut self.screen) else { return };
        if !std::mem::take(&mut link.is_owed_stamp) || !link.is_open() {
            return;
        }
        let (peer, mut frames) = (link.peer, vec![]);
        screen.stamp(now, link, &mut frames);
        // If the process is dead, its link is read to the end first.
        link.write(now, &frames).ok();
        if link.is_muted {
            self.say_goodbye(now, peer, id);
        }
    }
}
