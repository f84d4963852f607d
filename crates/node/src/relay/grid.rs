//! The nodes, set out in a square. Any two are joined by a corner, which is in the row of one and the column of the
//! other. So links along its own row and column take a node everywhere in two hops.

use tidewater_protocol::{NodeId, REPLICAS};

#[derive(Clone, Copy)]
pub struct Grid {
    nodes: usize,
    side: usize,
}

impl Grid {
    pub fn of(nodes: usize) -> Grid {
        Grid { nodes, side: (nodes - 1).isqrt() + 1 }
    }

    pub fn are_in_line(self, one: NodeId, other: NodeId) -> bool {
        let ((row, column), (other_row, other_column)) = (self.place(one), self.place(other));
        row == other_row || column == other_column
    }

    /// Both ends get them in the same order. The first nodes are the coordinator's, and stay off the request path.
    pub fn corners(self, one: NodeId, other: NodeId) -> impl Iterator<Item = NodeId> {
        let ((top, top_column), (bottom, bottom_column)) = (self.place(one.min(other)), self.place(one.max(other)));
        let corners = [top * self.side + bottom_column, bottom * self.side + top_column];
        corners.into_iter().filter(move |it| (REPLICAS..self.nodes).contains(it)).map(|it| NodeId(it as u16))
    }

    fn place(self, node: NodeId) -> (usize, usize) {
        (usize::from(node.0) / self.side, usize::from(node.0) % self.side)
    }
}
