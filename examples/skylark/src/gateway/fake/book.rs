//! The fake gateway's rules, free of I/O so that a simulator can use them too.

use rustc_hash::FxHashMap;

use crate::gateway::{Charge, ChargeStatus};

/// The first thing that happened to each checkout. Ids and terms are kept as digests, so an entry is 25 bytes.
#[derive(Clone, Debug, Default)]
pub struct Book(FxHashMap<[u8; 16], (ChargeStatus, [u8; 8])>);

impl Book {
    /// Takes a charge, even a repeated one, unless its checkout is closed.
    pub fn charge(&mut self, charge: &Charge) -> ChargeStatus {
        let status = if charge.card.starts_with("decline-") { ChargeStatus::Declined } else { ChargeStatus::Approved };
        match self.enter(&charge.checkout, status, Some(charge)) {
            ChargeStatus::Closed => ChargeStatus::Closed,
            _ => status,
        }
    }

    /// Says what became of a checkout's charge, closing the checkout if none has arrived.
    pub fn resolve(&mut self, checkout: &str) -> ChargeStatus {
        self.enter(checkout, ChargeStatus::Closed, None)
    }

    pub fn status(&self, checkout: &str) -> Option<ChargeStatus> {
        self.0.get(&digest(checkout)).map(|&(status, _)| status)
    }

    /// Whether the checkout's first charge had these terms. Its seats may have been others.
    pub fn has_taken(&self, charge: &Charge) -> bool {
        self.0.get(&digest(&charge.checkout)).is_some_and(|&(_, first)| first == terms(charge))
    }

    pub(super) fn enter(&mut self, checkout: &str, status: ChargeStatus, charge: Option<&Charge>) -> ChargeStatus {
        self.0.entry(digest(checkout)).or_insert((status, charge.map(terms).unwrap_or_default())).0
    }
}

fn terms(Charge { card, amount, flight, .. }: &Charge) -> [u8; 8] {
    let seed = xxhash_rust::xxh3::xxh3_64_with_seed(card.as_bytes(), *amount);
    xxhash_rust::xxh3::xxh3_64_with_seed(flight.as_bytes(), seed).to_le_bytes()
}

fn digest(checkout: &str) -> [u8; 16] {
    xxhash_rust::xxh3::xxh3_128(checkout.as_bytes()).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn charge(card: &str) -> Charge {
        Charge { checkout: "k".into(), card: card.into(), amount: 5, flight: "f".into(), seats: [1][..].into() }
    }

    #[test]
    fn a_resolve_repeats_the_answer_to_the_charge() {
        for (card, status) in [("c1", ChargeStatus::Approved), ("decline-1", ChargeStatus::Declined)] {
            let mut book = Book::default();
            assert_eq!(book.charge(&charge(card)), status);
            assert_eq!(book.resolve("k"), status);
            assert_eq!(book.resolve("k"), status);
        }
    }

    #[test]
    fn a_charge_that_comes_after_its_resolve_is_refused() {
        let mut book = Book::default();
        assert_eq!(book.resolve("k"), ChargeStatus::Closed);
        assert_eq!(book.charge(&charge("c1")), ChargeStatus::Closed);
        assert_eq!(book.status("k"), Some(ChargeStatus::Closed));
        assert_eq!(book.status("another"), None);
    }
}
