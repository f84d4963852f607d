//! Which peers have a link of their own: those in line on the [`Grid`], and up to a limit of others, first come first served.

use tidewater_protocol::{Micros, NodeId, SECOND};

use super::grid::Grid;
use crate::links::IDLE_AFTER;

const TIDY_EVERY: Micros = 10 * SECOND;

#[derive(Clone, Copy)]
struct Place {
    used: Micros,
    /// The peer has no room for this node. It keeps its place all the same, or this node would go on to dial one full
    /// peer after another.
    is_full: bool,
}

pub struct DirectPeers {
    own: NodeId,
    limit: usize,
    grid: Grid,
    /// For each node.
    places: Vec<Option<Place>>,
    placed: usize,
    next_tidy: Micros,
}

impl DirectPeers {
    pub fn new(own: NodeId, nodes: usize, limit: usize) -> DirectPeers {
        DirectPeers { own, limit, grid: Grid::of(nodes), places: vec![None; nodes], placed: 0, next_tidy: 0 }
    }

    pub fn grow(&mut self, nodes: usize) {
        self.grid = Grid::of(nodes);
        self.places.resize(nodes, None);
    }

    /// The grid to go by, unless both ends have room for a link with each other.
    pub fn way_around(&mut self, now: Micros, peer: NodeId) -> Option<Grid> {
        let is_direct = self.admits(now, peer) && !self.place(peer).is_some_and(|place| place.is_full);
        (!is_direct).then_some(self.grid)
    }

    /// Whether the peer may have a link of its own. It is given a place if it needs one, and there is one.
    pub fn admits(&mut self, now: Micros, peer: NodeId) -> bool {
        if self.places.len() <= self.limit || self.grid.are_in_line(self.own, peer) {
            self.place(peer).iter_mut().for_each(|place| place.is_full = false);
            return true;
        }
        self.free_idle_places(now);
        let is_new = self.place(peer).is_none();
        if is_new && self.placed >= self.limit {
            return false;
        }
        self.placed += usize::from(is_new);
        self.place(peer).get_or_insert(Place { used: now, is_full: false }).used = now;
        true
    }

    /// Says whether that is news.
    pub fn note_full(&mut self, peer: NodeId) -> bool {
        self.place(peer).as_mut().is_some_and(|place| !std::mem::replace(&mut place.is_full, true))
    }

    fn free_idle_places(&mut self, now: Micros) {
        if now >= self.next_tidy {
            self.next_tidy = now + TIDY_EVERY;
            let freed = self.places.iter_mut().filter_map(|place| place.take_if(|place| now - place.used > IDLE_AFTER));
            self.placed -= freed.count();
        }
    }

    fn place(&mut self, peer: NodeId) -> &mut Option<Place> {
        &mut self.places[usize::from(peer.0)]
    }
}
