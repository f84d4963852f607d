//! Checkout ids: `PREFIX.RUN-PART-NUMBER-SALT`.
//!
//! The prefix is a hash of the rest, so ids fall all over the key space as real clients' do. Ids that ascend would
//! flatter the store, which passes over every table whose range of keys lacks the one sought.

use tidewater::shard_number;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Workload;

/// The `number`th checkout of one generator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CheckoutId {
    pub part: u32,
    pub number: usize,
}

impl CheckoutId {
    pub(super) fn bits(self) -> u64 {
        u64::from(self.part) << 40 | self.number as u64
    }
}

impl Workload {
    /// The salt is the first that sends the charge to this part's own gateway, so that one clock times both ends.
    pub fn checkout_name(&self, id: CheckoutId) -> String {
        let (run, CheckoutId { part, number }) = (&self.recipe.run, id);
        let name = |salt: u32| {
            let mut name = String::with_capacity(run.len() + 32);
            if let Some(prefix) = self.prefix(id) {
                let digits = (0..8).rev().filter_map(|place| char::from_digit(prefix >> (4 * place) & 15, 16));
                name.extend(digits.chain(['.']));
            }
            name.push_str(run);
            for number in [part.into(), number as u64, salt.into()] {
                name.push('-');
                name.push_str(itoa::Buffer::new().format(number));
            }
            name
        };
        (0..)
            .map(name)
            .find(|name| shard_number(name, self.recipe.parts as usize) == part as usize)
            .expect("a salt fits")
    }

    /// `None` for another run's checkout.
    pub fn parse_checkout(&self, name: &str) -> Option<CheckoutId> {
        let (prefix, rest) = match name.split_once('.') {
            Some((prefix, rest)) => (Some(u32::from_str_radix(prefix, 16).ok()?), rest),
            None => (None, name),
        };
        let mut fields = rest.strip_prefix(&self.recipe.run)?.strip_prefix('-')?.split('-');
        let id = CheckoutId { part: fields.next()?.parse().ok()?, number: fields.next()?.parse().ok()? };
        (prefix == self.prefix(id)).then_some(id)
    }

    fn prefix(&self, id: CheckoutId) -> Option<u32> {
        (!self.recipe.mix.ascending_ids).then(|| xxh3_64_with_seed(&id.bits().to_le_bytes(), self.seed) as u32)
    }
}
