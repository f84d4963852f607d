//! The value of an answer's `Date` header, formatted once a second.

use std::{
    cell::RefCell,
    time::{SystemTime, UNIX_EPOCH},
};

use hyper::header::HeaderValue;

thread_local! {
    /// The second since 1970 that was last asked for, as a header.
    static LAST_DATE: RefCell<(u64, HeaderValue)> = const { RefCell::new((0, HeaderValue::from_static(""))) };
}

pub fn now() -> HeaderValue {
    let now = SystemTime::now().max(UNIX_EPOCH);
    let second = now.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
    LAST_DATE.with_borrow_mut(|(last, value)| {
        if *last != second {
            (*last, *value) = (second, httpdate::fmt_http_date(now).try_into().expect("a date is ASCII"));
        }
        value.clone()
    })
}
