//! How a worker tells its node whether the code has had a chain's result, when the code uses that chain's key again.
//!
//! The node undoes a loser only if the code had received every other try's result before it asked for the loser. It cannot see
//! into a worker's joins. A receipt travels as a patch that no build need know, so a node of any version accepts it.

use std::collections::BTreeMap;

use xxhash_rust::xxh3::xxh3_64;

use super::branch::Branch;
use crate::frames::Hop;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Receipt {
    /// The code that asks for the next chain has had the result.
    Taken,
    /// No code has had it.
    Held,
    /// It was held, and other code has had it since. The node's inference counts again.
    Seen,
}

impl Receipt {
    fn heading(self) -> &'static str {
        match self {
            Receipt::Taken => "tidewater.taken ",
            Receipt::Held => "tidewater.held ",
            Receipt::Seen => "tidewater.seen ",
        }
    }

    /// With the number of the command that it is for.
    pub fn in_patch(name: &str) -> Option<(Receipt, u32)> {
        let parse = |receipt: Receipt| Some((receipt, name.strip_prefix(receipt.heading())?.parse().ok()?));
        [Receipt::Taken, Receipt::Held, Receipt::Seen].into_iter().find_map(parse)
    }
}

/// The worker's side.
#[derive(Default)]
pub(super) struct Receipts {
    /// The chains that have not been told as taken, by their numbers.
    chains: BTreeMap<u32, Untold>,
    /// The numbers of those whose results have come, by the hashes of their keys.
    come: BTreeMap<u64, Vec<u32>>,
}

struct Untold {
    keys: Vec<u64>,
    heard_on: Option<Branch>,
    is_told_as_held: bool,
}

impl Receipts {
    /// Gives the patches to send before the chain with this number, which the code on the branch `asker` asks for.
    pub fn before(&mut self, number: u32, steps: &[Hop], asker: &Branch) -> Vec<String> {
        let (hash, mut patches) = (|Hop(_, key, _): &Hop| xxh3_64(key.as_bytes()), vec![]);
        for step in steps.iter().filter(|Hop(.., undo)| undo.is_some()) {
            let Some(earlier) = self.come.get_mut(&hash(step)) else { continue };
            earlier.retain(|number| {
                let Some(chain) = self.chains.get_mut(number) else { return false };
                let is_taken = chain.heard_on.as_ref().is_some_and(|branch| branch.has_reached(asker));
                if is_taken {
                    self.chains.remove(number);
                    patches.push(format!("{}{number}", Receipt::Taken.heading()));
                } else if chain.heard_on.is_none() != chain.is_told_as_held {
                    chain.is_told_as_held = chain.heard_on.is_none();
                    let receipt = if chain.is_told_as_held { Receipt::Held } else { Receipt::Seen };
                    patches.push(format!("{}{number}", receipt.heading()));
                }
                !is_taken
            });
        }
        self.chains
            .insert(number, Untold { keys: steps.iter().map(hash).collect(), heard_on: None, is_told_as_held: false });
        patches
    }

    pub fn note_result(&mut self, number: u32) {
        let keys = self.chains.get_mut(&number).map(|chain| std::mem::take(&mut chain.keys));
        keys.into_iter().flatten().for_each(|key| self.come.entry(key).or_default().push(number));
    }

    pub fn hear(&mut self, number: u32, branch: &Branch) {
        self.chains.get_mut(&number).into_iter().for_each(|chain| chain.heard_on = Some(branch.clone()));
    }

    pub fn forget(&mut self, number: u32) {
        self.chains.remove(&number);
    }
}
