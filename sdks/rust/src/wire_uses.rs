//! A step's [`Use`]s, to and from the frames of the worker protocol.
//!
//! A frame names a row by its table and its name. Both sides turn that into the key that linked code would use, so a row is
//! the same whichever kind of code wrote it.

use bytes::Bytes;
use serde_json::value::{RawValue, to_raw_value};

use crate::{
    Failure, Slot, Use,
    frames::{self, Amount, Found, Question, Text, Value},
    row_key::{self, Kind, Prefix},
};

/// A use, with the key of its row.
pub type RowUse = (Bytes, Use);

pub fn owned(value: Value) -> Bytes {
    Bytes::copy_from_slice(value.as_str().as_bytes())
}

fn names_of(row: &[u8]) -> (Text<'_>, Option<Text<'_>>) {
    let (table, name) = row_key::names_of(row);
    (table.into(), name.map(Into::into))
}

fn amount_of(amount: i64) -> Amount {
    Amount::try_from(amount as u64).expect("`State` takes no negative amount")
}

/// Fails for a value that the protocol does not allow.
pub fn to_frame((key, used): &RowUse) -> Result<frames::Use<'_>, frames::Error> {
    let (name, row) = names_of(key);
    Ok(match *used {
        Use::Get(_) => frames::Use::Get { table: name, row },
        Use::Set(Some(ref value)) => frames::Use::Set { table: name, row, value: Value::new(value)? },
        Use::Lifetime(seconds) => frames::Use::Lifetime { table: name, row, seconds },
        Use::Set(None) => frames::Use::Delete { table: name, row },
        Use::Take { amount, limit, granted: fits } => {
            frames::Use::Take { counter: name, row, amount: amount_of(amount), limit: amount_of(limit), fits }
        }
        Use::GiveBack(amount) => frames::Use::GiveBack { counter: name, row, amount: amount_of(amount) },
        Use::Used(total) => frames::Use::Used { counter: name, row, total: total.into() },
        Use::TakeAny { count, capacity, ref granted } => {
            frames::Use::TakeAny { pool: name, row, count: count as u32, capacity, items: granted.clone() }
        }
        Use::TakeThese { ref items, granted } => {
            frames::Use::TakeThese { pool: name, row, items: items.clone(), were_free: granted }
        }
        Use::PutBack(ref items) => frames::Use::PutBack { pool: name, row, items: items.clone() },
        Use::Taken(count) => frames::Use::Taken { pool: name, row, count },
    })
}

pub fn question_to_frame((key, used): &RowUse) -> Question<'_> {
    let (name, row) = names_of(key);
    match *used {
        Use::Get(_) => Question::Get { table: name, row },
        Use::Take { amount, limit, .. } => {
            Question::Take { counter: name, row, amount: amount_of(amount), limit: amount_of(limit) }
        }
        Use::Used(_) => Question::Used { counter: name, row },
        Use::TakeAny { count, capacity, .. } => Question::TakeAny { pool: name, row, count: count as u32, capacity },
        Use::TakeThese { ref items, .. } => Question::TakeThese { pool: name, row, items: items.clone() },
        Use::Taken(_) => Question::Taken { pool: name, row },
        Use::Set(_) | Use::Lifetime(_) | Use::GiveBack(_) | Use::PutBack(_) => unreachable!("a write has no answer"),
    }
}

/// Fills in a question's answer, from a `value` frame.
pub fn read_answer(question: &mut Use, answer: &[u8]) -> serde_json::Result<()> {
    match question {
        Use::Get(found) => *found = serde_json::from_slice::<Found>(answer)?.0.map(owned),
        Use::Take { granted, .. } | Use::TakeThese { granted, .. } => *granted = serde_json::from_slice(answer)?,
        Use::Used(total) => *total = serde_json::from_slice(answer)?,
        Use::TakeAny { granted, .. } => *granted = serde_json::from_slice(answer)?,
        Use::Taken(count) => *count = serde_json::from_slice(answer)?,
        Use::Set(_) | Use::Lifetime(_) | Use::GiveBack(_) | Use::PutBack(_) => unreachable!("a write has no answer"),
    }
    Ok(())
}

/// The answer for a `value` frame. Fails for a row that the protocol does not allow.
pub fn answer_of(used: &Use) -> Result<Box<RawValue>, frames::Error> {
    Ok(match used {
        Use::Get(found) => to_raw_value(&Found(found.as_deref().map(Value::new).transpose()?)),
        Use::Take { granted, .. } | Use::TakeThese { granted, .. } => to_raw_value(granted),
        Use::Used(total) => to_raw_value(total),
        Use::TakeAny { granted, .. } => to_raw_value(granted),
        Use::Taken(count) => to_raw_value(count),
        Use::Set(_) | Use::Lifetime(_) | Use::GiveBack(_) | Use::PutBack(_) => unreachable!("a write has no answer"),
    }?)
}

/// The service and key whose rows a worker's step uses. A name that would make linked code panic is a defect here too.
#[derive(Clone, Copy)]
pub struct Owner<'a> {
    pub key: &'a str,
    pub slot: Slot,
    pub prefix: Prefix,
}

impl Owner<'_> {
    fn row(self, table: &str, kind: Kind, name: Option<Text>) -> Result<Bytes, Failure> {
        let name = name.as_deref().unwrap_or(self.key);
        row_key::check(table, name, self.key).map_err(Failure::defect)?;
        Ok(self.prefix.row(table, kind, name, self.slot, self.key))
    }

    /// A frame does not say what a `get` found, so that is left empty.
    pub fn take_use(self, used: frames::Use) -> Result<RowUse, Failure> {
        use frames::Use as Frame;
        let (table, kind, row, used) = match used {
            Frame::Get { table, row } => (table, Kind::Table, row, Use::Get(None)),
            Frame::Set { table, row, value } => (table, Kind::Table, row, Use::Set(Some(owned(value)))),
            Frame::Lifetime { table, row, seconds } => (table, Kind::Table, row, Use::Lifetime(seconds)),
            Frame::Delete { table, row } => (table, Kind::Table, row, Use::Set(None)),
            Frame::Take { counter, row, amount, limit, fits } => {
                (counter, Kind::Counter, row, Use::Take { amount: amount.get(), limit: limit.get(), granted: fits })
            }
            Frame::GiveBack { counter, row, amount } => (counter, Kind::Counter, row, Use::GiveBack(amount.get())),
            Frame::Used { counter, row, total } => {
                (counter, Kind::Counter, row, Use::Used(total.clamp(i64::MIN.into(), i64::MAX.into()) as i64))
            }
            Frame::TakeAny { pool, row, count, capacity, items } => {
                (pool, Kind::Pool, row, Use::TakeAny { count: count as usize, capacity, granted: items })
            }
            Frame::TakeThese { pool, row, items, were_free } => {
                (pool, Kind::Pool, row, Use::TakeThese { items, granted: were_free })
            }
            Frame::PutBack { pool, row, items } => (pool, Kind::Pool, row, Use::PutBack(items)),
            Frame::Taken { pool, row, count } => (pool, Kind::Pool, row, Use::Taken(count)),
        };
        Ok((self.row(&table, kind, row)?, used))
    }

    /// Gives a use without its answer.
    pub fn take_question(self, question: Question) -> Result<RowUse, Failure> {
        use frames::Use as Frame;
        self.take_use(match question {
            Question::Get { table, row } => Frame::Get { table, row },
            Question::Take { counter, row, amount, limit } => Frame::Take { counter, row, amount, limit, fits: false },
            Question::Used { counter, row } => Frame::Used { counter, row, total: 0 },
            Question::TakeAny { pool, row, count, capacity } => {
                Frame::TakeAny { pool, row, count, capacity, items: None }
            }
            Question::TakeThese { pool, row, items } => Frame::TakeThese { pool, row, items, were_free: false },
            Question::Taken { pool, row } => Frame::Taken { pool, row, count: 0 },
        })
    }
}
