//! A handler's view of its key's state. It answers from hints, and notes each use for the node to validate.
//!
//! The node keeps every use that it has been sent, so each pass of a handler must agree with those. To make that easy,
//! writes to tables are sent only with the final reply, and a row's read holds for all passes. Only the uses of one counter
//! or pool must come in the same order again.

use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::connection::write_reply;
use crate::{
    Failure, Use,
    access::{Access, Refusal},
    door,
    frames::{self, Hints, ToNode},
    row_key::{self, Kind},
    wire_uses::{self, RowUse},
};

/// Sends a `read` and waits for its answer. `None` if the step has been cancelled.
pub type Ask<'a> = &'a mut dyn FnMut(Vec<u8>) -> Option<Vec<u8>>;

/// What is known of one key's state without asking: from hints, and from earlier steps of the line.
#[derive(Clone, Default)]
pub struct Known {
    rows: FxHashMap<Bytes, Option<Bytes>>,
    counters: FxHashMap<Bytes, i128>,
    offers: FxHashMap<Bytes, Vec<u32>>,
}

impl Known {
    pub fn new(key: &str, Hints { rows, counters, pools }: Hints) -> Known {
        let row = |table: &str, kind| row_key::flat(table, kind, key);
        Known {
            rows: rows.iter().map(|(table, found)| (row(table, Kind::Table), found.0.map(wire_uses::owned))).collect(),
            counters: counters.iter().map(|(counter, &used)| (row(counter, Kind::Counter), used.into())).collect(),
            offers: pools.into_iter().map(|(pool, items)| (row(&pool, Kind::Pool), items)).collect(),
        }
    }
}

#[derive(Default)]
pub struct StateView {
    pub known: Known,
    /// The rows as they were before the step.
    read: FxHashMap<Bytes, Option<Bytes>>,
    /// By this pass, in order.
    written: Vec<RowUse>,
    /// This pass's uses of counters and pools, and those of earlier passes that it has yet to repeat.
    stock_uses: Vec<RowUse>,
    unrepeated: Vec<RowUse>,
    unsent: Vec<RowUse>,
    /// A use that waits for its answer.
    question: Option<RowUse>,
}

impl StateView {
    pub fn new(known: Known) -> StateView {
        StateView { known, ..StateView::default() }
    }

    pub fn is_asking(&self) -> bool {
        self.question.is_some()
    }

    pub fn write_read(&mut self, id: u32, out: &mut Vec<u8>) {
        let question = wire_uses::question_to_frame(self.question.as_ref().expect("the handler is asking"));
        let uses = self.unsent.iter().map(|it| wire_uses::to_frame(it).expect("only a write has a value")).collect();
        if !write_reply(out, id, &ToNode::Read { uses, question }) {
            self.question = None;
        }
        self.unsent.clear();
        self.known = Known::default();
    }

    pub fn take_answer(&mut self, answer: &[u8]) -> serde_json::Result<()> {
        let (row, mut used) = self.question.clone().expect("the handler is asking");
        wire_uses::read_answer(&mut used, answer)?;
        self.question = None;
        match used {
            Use::Get(found) => _ = self.read.insert(row, found),
            used => self.unrepeated.push((row, used)),
        }
        Ok(())
    }

    /// For the final reply.
    pub fn last_uses(&self) -> Result<Vec<frames::Use<'_>>, frames::Error> {
        self.unsent.iter().chain(&self.written).map(wire_uses::to_frame).collect()
    }

    /// What the next step of the line may go by.
    pub fn leave(mut self, keeps_writes: bool) -> Known {
        self.known.rows.extend(self.read);
        for (row, used) in self.written.into_iter().chain(self.stock_uses).filter(|_| keeps_writes) {
            match used {
                Use::Set(value) => _ = self.known.rows.insert(row, value),
                used => _ = self.known.counters.entry(row).and_modify(|total| *total += change_by(&used)),
            }
        }
        self.known
    }

    fn total(&self, counter: &Bytes) -> Option<i128> {
        let hinted = self.known.counters.get(counter)?;
        let own = self.stock_uses.iter().filter(|(row, _)| row == counter);
        Some(hinted + own.map(|(_, used)| change_by(used)).sum::<i128>())
    }

    /// Fills in the answer to a use of a counter or a pool, and says whether that could be done without asking.
    fn answer_from_hints(&mut self, row: &Bytes, used: &mut Use) -> bool {
        let total = self.total(row);
        match (used, total, self.known.offers.get_mut(row)) {
            (Use::GiveBack(_) | Use::PutBack(_), ..) => {}
            (Use::Take { amount, limit, granted }, Some(total), _) => {
                *granted = total + i128::from(*amount) <= i128::from(*limit);
            }
            (Use::Used(used), Some(total), _) => *used = total.clamp(i64::MIN.into(), i64::MAX.into()) as i64,
            (Use::TakeAny { count, capacity, granted }, _, Some(offer)) => {
                let on_board = |item: &u32| (1..=*capacity).contains(item);
                if offer.iter().filter(|item| on_board(item)).count() < *count {
                    return false;
                }
                *granted = Some(offer.extract_if(.., |item| on_board(item)).take(*count).collect());
            }
            (Use::TakeThese { items, granted }, _, Some(offer)) => {
                *granted = offer.iter().filter(|item| items.contains(item)).count() == items.len();
                offer.retain(|item| !items.contains(item));
                return *granted;
            }
            _ => return false,
        }
        true
    }
}

fn change_by(used: &Use) -> i128 {
    match *used {
        Use::Take { amount, granted: true, .. } => amount.into(),
        Use::GiveBack(amount) => -i128::from(amount),
        _ => 0,
    }
}

/// One run of the handler over the view.
pub struct Pass<'a, 'b> {
    view: &'a mut StateView,
    id: u32,
    ask: Option<Ask<'b>>,
    refusal: Option<Refusal>,
    has_diverged: bool,
}

impl<'a, 'b> Pass<'a, 'b> {
    pub fn begin(view: &'a mut StateView, id: u32, ask: Option<Ask<'b>>) -> Self {
        view.written.clear();
        view.unrepeated.splice(..0, view.stock_uses.drain(..));
        Pass { view, id, ask, refusal: None, has_diverged: false }
    }

    /// Also says whether the handler has failed to repeat a use that the node has.
    pub fn end(self) -> (Option<Refusal>, bool) {
        (self.refusal, self.has_diverged || (!self.view.is_asking() && !self.view.unrepeated.is_empty()))
    }

    /// Returns only once the view has the answer.
    fn ask(&mut self, question: RowUse) {
        // A handler that has caught its unwinding must not get any further.
        if !self.view.is_asking() && !self.has_diverged {
            self.view.question = Some(question);
            if let Some(ask) = &mut self.ask {
                let mut frame = vec![];
                self.view.write_read(self.id, &mut frame);
                assert!(self.view.is_asking(), "the step has more uses than a frame can hold");
                if ask(frame).is_some_and(|answer| self.view.take_answer(&answer).is_ok()) {
                    return;
                }
            }
        }
        unwind()
    }

    fn use_stock(&mut self, row: Bytes, mut used: Use) -> Use {
        let is_new = self.view.unrepeated.iter().all(|(other, _)| *other != row);
        let question = used.clone();
        if is_new && !self.view.is_asking() && self.view.answer_from_hints(&row, &mut used) {
            self.view.unsent.push((row.clone(), used.clone()));
        } else {
            if is_new {
                self.ask((row.clone(), question.clone()));
            }
            let place = self.view.unrepeated.iter().position(|(other, _)| *other == row);
            (_, used) = self.view.unrepeated.remove(place.expect("the row has been used or asked about"));
            if used.without_answer() != question {
                (self.has_diverged, self.view.question) = (true, None);
                unwind();
            }
        }
        self.view.stock_uses.push((row, used.clone()));
        used
    }
}

fn unwind() {
    door::pass_on(Failure::new(String::new()))
}

impl Access for Pass<'_, '_> {
    fn is_in_worker(&self) -> bool {
        true
    }

    fn get(&mut self, key: &[u8]) -> Option<Bytes> {
        if let Some((_, Use::Set(own))) = self.view.written.iter().rfind(|(row, _)| row == key) {
            return own.clone();
        } else if let Some(found) = self.view.read.get(key) {
            return found.clone();
        }
        let Some(found) = self.view.known.rows.get(key).cloned() else {
            self.ask((Bytes::copy_from_slice(key), Use::Get(None)));
            return self.view.read[key].clone();
        };
        self.view.unsent.push((Bytes::copy_from_slice(key), Use::Get(None)));
        self.view.read.insert(Bytes::copy_from_slice(key), found.clone());
        found
    }

    fn set(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.view.written.push((Bytes::copy_from_slice(key), Use::Set(value.map(Bytes::copy_from_slice))));
    }

    fn give_lifetime(&mut self, key: &[u8], seconds: u32) {
        self.view.written.push((Bytes::copy_from_slice(key), Use::Lifetime(seconds)));
    }

    fn take(&mut self, key: &[u8], amount: i64, limit: i64) -> bool {
        matches!(
            self.use_stock(Bytes::copy_from_slice(key), Use::Take { amount, limit, granted: false }),
            Use::Take { granted: true, .. }
        )
    }

    fn give_back(&mut self, key: &[u8], amount: i64) {
        self.use_stock(Bytes::copy_from_slice(key), Use::GiveBack(amount));
    }

    fn used(&mut self, key: &[u8]) -> i64 {
        let Use::Used(used) = self.use_stock(Bytes::copy_from_slice(key), Use::Used(0)) else { unreachable!() };
        used
    }

    fn take_any(&mut self, key: &[u8], count: usize, capacity: u32) -> Option<Vec<u32>> {
        let question = (count <= capacity as usize).then_some(Use::TakeAny { count, capacity, granted: None })?;
        let Use::TakeAny { granted, .. } = self.use_stock(Bytes::copy_from_slice(key), question) else {
            unreachable!()
        };
        granted
    }

    fn take_these(&mut self, key: &[u8], items: &[u32]) -> bool {
        let question = Use::TakeThese { items: items.into(), granted: false };
        matches!(self.use_stock(Bytes::copy_from_slice(key), question), Use::TakeThese { granted: true, .. })
    }

    fn put_back(&mut self, key: &[u8], items: &[u32]) {
        self.use_stock(Bytes::copy_from_slice(key), Use::PutBack(items.into()));
    }

    fn taken(&mut self, key: &[u8]) -> u64 {
        let Use::Taken(taken) = self.use_stock(Bytes::copy_from_slice(key), Use::Taken(0)) else { unreachable!() };
        taken
    }

    fn refuse(&mut self, refusal: Refusal) {
        self.refusal.get_or_insert(refusal);
    }
}
